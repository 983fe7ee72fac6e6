# `adopt` guessed what an old file meant, and reported success

**Found by** testers of 0.5.0, which were models.

**How it showed.** It took back the office's edit, dropped an insert and gave its children to another row, and applied half of a transaction, from a backup or under a user's token.

**Cause.** It joined any delete and insert into an update, skipped each step that seemed to be done, and trusted the home's cursor alone.

**Fix.** A delete with an insert is a `REPLACE` or a replayed upsert only if the file's notes say so, and is otherwise unsafe. An update sets the columns that the log says it assigned. Every delete is pushed, so the home judges it. A change counts as pushed only if the file's own record of its last push agrees with the home's cursor.

**Tried and dropped.** 0.4.1's digest covers the SQL that Turso's client made, which the log doesn't have. Its digests of single changes leave out the values, so they can't tell a backup from a lost reply.

**Cost.** If the reply to a file's last push was lost, its transactions are listed as unsafe unless the home still has their values.

**Tests.** `loss_adopted_upsert_resets_a_column_that_another_writer_changed`, `wrong_adopt_applies_half_a_transaction_of_a_file_that_was_put_back`, `wrong_adopt_drops_an_insert_and_gives_its_children_to_another_row`, `wrong_adopt_under_a_users_token_applies_half_a_transaction`, and `adopt.test.js`. The four cases need a build of 0.4.1, so CI leaves them out.
