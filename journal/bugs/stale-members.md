# A former driver could seat a drained edge again

- **Found by:** the tester of membership, by reading.
- **How it showed:** A driver that was paused just before a `SetMembers` sent it after its successor had drained one of those
  members. The group took it, until the driver put the members back. Switching off two such edges then would lose writes.
- **Cause:** The call named no state that it built on.
- **Fix:** The driver takes a turn from the group's leader, reads the catalog again, and sends the turn along. A leader refuses
  a turn from an earlier term, or from before the last that it took. Nothing is stored.
- **Data that it reached:** None is known.
- **Cost:** Two more calls for each change of members.
- **Test:** `members_that_were_decided_on_before_the_last_call_or_election_are_refused`.
