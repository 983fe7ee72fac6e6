# A push was applied twice

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** A push that was made during a pull, or that arrived late, was applied again and undid later writes.

**Cause.** A pull replays what its pages lack under new numbers, in a new generation. The home compared only numbers, and no
request says where a batch starts or what a pull brought.

**Fix.** The home keeps [a trail](../whose-push.md) of each file's batches. Triggers on the file's cursor note which cursor
each pull's pages had, and the note is pushed with the replayed changes. The gateway skips those that it applied after that
cursor. An edit that is made again has no such note after it, and applies again.

**Cost.** A push takes two records and three calls to the home. A file that pushes over 512 batches, or 32,768 changes after a
batch, during one pull is refused for good.

**Test.** `loss_push_during_a_pull_is_applied_twice`, `loss_abandoned_push_within_a_longer_one_is_applied_twice`,
`sync-files.test.js` and `sync-seeded.test.js`.

**What failed.** Digests alone can't tell a replay from the same edit, and a replay rewords its changes. A stamp in the
change ids would name only the last pull, where the first decides. The seeded test then found three faults in the fix. The
client may fail between its replay and the note, so another note now leads the replay. A replayed change of key was pushed
twice. A keyless row's statement was left behind its skipped note.

**Still open.** Until its next push, a file may hold both a keyless row that it pushed during a pull, and its replay. A
statement that changes both has its push refused. The seeded test changes only the later one.
