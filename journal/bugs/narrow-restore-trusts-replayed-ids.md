# A narrow restore linked rows to ids that were others' at the home

- **Found by:** an independent tester, which was a model.
- **How it showed:** A job came back with another customer or technician, and a seeded row came back beside itself.
- **Cause:** A release that numbered rows differently blocked only its own tables, and not those that a later release derived from them. An id that the replay
  gave out, and that a client had taken at the home, passed for a row that differed already.
- **Fix:** `Doubts` lists the tables in which a replay may differ, and follows them through what later statements read and write. A taken id puts in doubt only its own
  table and what is derived from it. With `--only-deleted`, its own table is spared while a row still has that id. Marking the whole release would refuse restores across any
  backfill that fires an audit trigger.
- **Cost:** Derivation is known by table and not by column, so some exact restores ask for `--with-release`.
- **Test:** `wrong_narrow_restore_gives_a_row_a_stranger_across_two_releases`, `wrong_table_restore_links_a_row_to_a_seeded_id_that_is_anothers` and
  `wrong_only_deleted_doubles_a_row_that_a_release_seeded`. `stop_narrow_restore_is_refused_beside_a_seeded_row` guards ordinary use, and held before.

**A needless refusal.** A tester found that any changed table whose definition held the seeded table's name was put in doubt, even for a column of that name
(`stop_table_restore_is_refused_for_a_column_named_like_a_seeded_table`). The same guess missed a column such as `tech_id` that has no foreign key, and that
the release fills by `last_insert_rowid()` (`wrong_table_restore_trusts_a_seeded_rows_last_insert_rowid`). Once a seeded id is taken, a changed table is now in doubt if it has a
foreign key to the seeded one, or if the release's SQL calls that function. Such a release needs `--with-release` for its unrelated tables too.
