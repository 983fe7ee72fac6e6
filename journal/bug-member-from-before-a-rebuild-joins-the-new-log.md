# A member from before its group was rebuilt joins the new log (open)

**Found by** the tester of the operator's tools. Every edge is emptied and reseeded, and one is later put back from an image of before that. In two of four runs it panicked, as a write didn't follow its database's position.

**Cause,** from the code and that message. An emptied group is founded again under its id, with terms and indexes from 1. The old member's entries then match the new log's, and it applies the rest to its old state.
Only an assertion caught that, so a replica might also differ in silence.

**Not attempted.** A log would have to name its history, or a group that is founded again start at a later term. Both change the protocol.

**Test.** `stop_member_from_before_a_rebuild_joins_the_new_log`. It fails in about half of its runs, so CI leaves it out.
