# A cluster could not be rebuilt from its backup if an edge that had seats was gone

- **Found by:** the tester of the operator's tools.
- **How it showed:** Every reseed failed, even after `declare-dead`, and a write-off found nothing to do.
- **Cause:** A group counted as emptied only if all its members answered.
- **Fix:** A minority that is declared dead need not. The group is founded again on the others, and the driver fills the seat.
- **Data that it reached:** None.
- **Cost:** None.
- **Test:** `stop_restore_from_backup_fails_if_the_dead_edge_has_seats`.

The tester of this fix found that, with no spare, the driver gave the dead edge its seat again. When that edge returned, it took its old log
for the new group's, and panicked. Placement now drops a dead member that is no voter: `stop_rebuilt_group_seats_its_dead_member_again`.
