# A group that was put back from a backup of files served old rows

- **Found by:** the review of the argument in [the put-back catalog's file](put-back-catalog-unnoticed.md).
- **How it showed:** If the lost writes had reached no other node, a lake node vouched for the group.
- **Cause:** An edge could not tell a copy of its folder from the folder.
- **Fix:** The file `origin` holds its own time of birth, which no copy keeps. Members tell each other that their logs are copies, and
  a group of which copies and empty disks are a majority takes only an operator's word or a reseed.
- **Not taken:** Inodes, which some file systems change at each mount. The time of the last change, which `chown` moves when a container
  starts. A file that is written once, which `rsync` would skip and `cp` would overwrite in place. Sparing a node that stopped cleanly,
  as a backup of it looks the same.
- **Data that it reached:** Those writes are lost. A backup from an earlier release has no such file, and goes unnoticed.
- **Cost:** One `tidewater cluster vouch` after most members' folders were moved at once. One small write a second on each edge.
  `tidewater dev` is spared at its start, as its folder moves as a whole.
- **Tests:** `a_group_that_was_put_back_from_files_serves_no_old_rows_though_nobody_heard_of_the_rest`,
  `folders_that_are_moved_need_an_operators_word_only_if_most_move_at_once`, and the seeded
  `a_group_rests_on_copies_if_they_and_empty_disks_are_a_majority`. Earlier tests' copies now lack `origin`, so that they still stand
  for a disk's image, and test the other witnesses.

The tester of this fix found that a member which began empty beside a copy forgot so when it restarted, and a lake node then vouched. Such a
member now notes its log as a copy too: `loss_restart_forgets_that_a_group_rests_on_a_copy_and_an_empty_folder`.
So does a spare that takes a seat meanwhile: `loss_spare_ends_the_wait_of_a_group_on_copied_folders`.
