# A new committer gave a lost snapshot's id to another

**Found by** the review of 0.3.0, as what was left of `snapshot-ids-used-again.md`.

**How it showed.** The committer gave out a snapshot and died, and the store went back by a moment. The next committer counted on from the
store's last id, so one id named two states.

**Cause.** Ids jumped only if no lake node had been running. But a node that runs may not have heard of the last commit.

**Fix.** Each node's first commit after a start or a takeover jumps. That is now the committer's own rule, so the simulation runs it, and two
special cases are gone: the flag that was set from outside, and the check for a jump that had become needless.

**Cost.** A takeover takes one more commit before records flow, and adds a range to `head` for good.

**What was left,** until [the newest snapshot was confirmed](../newest-snapshot.md). Before that commit, another node called the store's older snapshot the newest, so the newest id could fall for a few seconds:
`wrong_snapshot_falls_if_its_only_witness_goes_with_the_store`. Only the dead node and the store knew of the later one.

**Tried and thrown away.** A query of the present also asked the committer that `head` names what it had heard, and waited for a takeover if that node was silent. After a committer was
killed, such a query took 2 s where it had taken none, and on a store that takes no put no takeover would come. And the case still failed, from 10241 to 7169. A gap of that size is a
jump, so the lost commit seems to have been a takeover: the old `head` then names a node that is alive, and that doesn't know that it was ousted. To be sure, a node would need the word
of every lake node, or a commit of its own, for each query.

**Tests.** `wrong_new_committer_gives_a_lost_snapshots_id_to_another`, which failed before. The simulation's ledger used to demand that ids rise by
one. It now demands that, with the same committer, or a jump from the last id that adds no record. It doesn't see a needless jump.
