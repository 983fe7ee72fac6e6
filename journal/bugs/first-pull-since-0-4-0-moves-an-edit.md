# A file's first pull since 0.4.0 moved an edit to another column

**Found by** an independent tester, which was a model. [A reader](../beyond-any-server.md#a-second-reading) proposed the fix.

**How it showed.** A file of 0.4.0 with an unpushed edit pulled at a later version that had dropped that column. The value landed in the next one.

**Cause.** A revision of 0.4.0 names no version, so the pull marked no table as shifted.

**Fix.** Each version records the cluster version that it was published under, and such a file has one from before finalizing. A table is marked if its columns have moved since every one of those that has it.
So no file is refused that a known version would have let through.

**Cost.** That one pull reads all of the app's versions from the home.

**Test.** `loss_first_pull_after_the_update_moves_an_unpushed_edit_to_another_column`.

**Still open** where some of those versions have the new order, and in own tables. [The pair](sync-client-never-sends-it.md#more-pairs) stands there.
`loss_first_pull_after_the_update_moves_an_edit_between_two_older_versions` is marked, and checks that the file of the newer version is not refused.
