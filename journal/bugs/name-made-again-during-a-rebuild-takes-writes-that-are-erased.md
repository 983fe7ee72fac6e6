# A name that was made again during a rebuild took writes that were erased

- **Found by:** the tester of the fixes of revocations and recovery.
- **How it showed:** A database was deleted and its name made again while a reseed rebuilt emptied groups. Writes reached the old
  one, and were erased with it. If the reseed was interrupted, the old one stayed for good.
- **Cause:** A group that is founded again gets no receipt from the lake while it is stopped, and so could take no database. It
  rejoined empty, a delete found nothing there and freed the name, and the rebuilt copy outranked that delete.
- **Tried:** Deleting such a database again at the reseed's end ([that fix](delete-during-a-rebuild-is-undone.md)) made the loss, and is undone.
- **Fix:** The group that the catalog names for a database stays stopped until that is rebuilt, wherever it is rebuilt. The reseed
  registers the group itself. The stop is in the group's log, so it outlasts an interrupted reseed. A later reseed stops a group in
  step too, if it still lacks a database. A delete meanwhile keeps the name, as at any home that doesn't answer.
- **Data that it reached:** The erased writes are in the past of the deleted database.
- **Cost:** An emptied group serves none of its databases until all the groups' are rebuilt, where each used to be served as it came.
  A reseed of six emptied groups with 60 small databases took 14.4 to 14.7 s, not 11.7 to 12.4 s (debug builds, three runs each, on a
  busy machine). Nodes have one more call, `Mend::Register`.
- **Tests:** `loss_name_made_again_during_a_rebuild_takes_writes_that_are_erased` and
  `wrong_names_are_freed_and_not_found_after_an_interrupted_rebuild`. `wrong_delete_is_undone_if_the_reseed_is_interrupted` holds too.
  It kills the lake only once it has seen the bug, so CI runs the second in its place.
