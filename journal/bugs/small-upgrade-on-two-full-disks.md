# With two disks full, a small release stops reads

- **Found by:** a tester of faults, on real disks of 300 MiB.
- **How it showed:** After a release that adds one column, reads of a one-row database that name no version got `BUFFER_FULL`, until space
  was freed. Those that name the old version worked. Nothing is lost.
- **Cause:** Such a read upgrades its database first, which is a record that two members must log. `Room::claim_for_upgrade` refuses that once two
  have no room above what is kept for freeing space.
- **Weighed, and not tried:** Letting small upgrades through. A release upgrades every database that is read, so they add up without bound, and would use up
  the ballast. Then all reads hang and nothing can be deleted, which is [the worse bug](full-disks-stop-reads.md) that this refusal mended.
  Serving the old version in silence would give a new client the wrong columns. A fix needs reads under an upgrade that isn't logged.
- **Test:** `reads_that_need_a_small_upgrade_go_on_when_two_disks_are_full`, which failed until [previews](../previews.md) gave such reads. The refusal stays for the few that those can't answer.
