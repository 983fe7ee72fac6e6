# A change of key in a file of 0.4.0 vanishes

**Found** while checking a report of an independent tester, which was a model: a file with an unpushed change of an own table's key failed its pull with "6 values for 2 columns".

**That error needs an unreleased build,** whose notes of own tables [had every column](phone-cannot-alter-its-tables.md#own-tables-with-a-key-lost-their-replaying-trigger). A push mends such a file.
A file of 0.4.0 has no notes. None got that error, from either client, before or after finalizing, whether it pulled or pushed first. So it has no test.

**What those runs showed** is 0.4.0's own loss, which is **still open** for its files. From JavaScript, an update of a text key vanishes with no error if the file pulls first, or pushes before the update is finalized.
A push to a finalized cluster gets `CONFLICT`. Python's client keeps the change.

**Cause.** Turso 0.7 replays and pushes the update by its new key, and the file has no trigger to note the old one.

**Fix.** None was tried after these runs.

**Test.** `loss_change_of_key_in_an_old_file_vanishes` is marked. It needs 0.4.0, and so is not in CI.
