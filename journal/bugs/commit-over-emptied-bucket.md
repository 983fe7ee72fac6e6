# On MinIO the lake committed on over an emptied bucket

- **Found by:** the tester of caveats.
- **How it showed:** `head` came back, naming lost files, and edges let go of their records.
- **Cases:** `loss_lake_commits_over_an_emptied_minio_bucket`.
- **Cause:** MinIO lets `If-Match` succeed on a missing key, and a busy committer builds on its own last tag.
- **Fix:** The committer checks that `head` exists just before each put. A delete that falls between the two requests
  can't be seen on such a store. It leaves a `head` without its objects, as an interrupted emptying does on any store.
  That state was made under load: reads were refused, none was wrong, and after emptying the bucket again a reseed gave
  the lake all 723 acknowledged rows. So it loses nothing that the emptying hadn't.
- **Not taken:** Looking for another object after each put. One lost object would then stop every commit.
- **Data that it reached:** The same remedy.
- **Cost:** One more round trip in each commit.
- **Tests:** `lake`: `nothing_is_committed_over_an_emptied_store_that_lets_any_tag_match_a_missing_key`.

**A reseed didn't mend that state.** It has to delete `head`, and so all history. With `--yes` it now does so if `head` names files and the store has
no file, manifest or version at all, since nothing can then be lost. `a_reseed_mends_a_store_that_was_emptied_of_all_but_its_head` shows it.

**Still open.** If the lake has written files since the emptying, the store can't be told from one with missing objects. The best rule that was found, that nothing is
left which is older than the newest missing object, also holds in a young lake that has lost its one oldest file, which a backup would mend. So there
the operator chooses, as for any damage: a backup, or an empty bucket.
`a_reseed_mends_a_store_that_has_only_its_head_and_its_newest_file` expects the first reseed to fail, and checks that remedy.
