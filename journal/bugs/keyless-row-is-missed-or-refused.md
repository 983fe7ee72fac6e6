# A change to a keyless row was refused wrongly, or dropped

**Found by** an independent tester, which was a model, and by reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The only writer got `CONFLICT` after it changed or deleted a parent | The home's foreign key had changed the child. Only `SET NULL` within one batch was allowed for | The trail keeps the latest 8 KiB of keys that the file has deleted or changed. A row is also sought as each key's action would have left it |
| An edit vanished if another writer had changed the row | No row had the phone's rowid, so it was taken for deleted. But a row that the phone inserted has any rowid at the home | The note says whether the row is such a one. If so, any row with half of its values gets the push refused |

**Cost.** The second can refuse an edit of a phone's new row that another writer has deleted, if a similar row remains. It was [later narrowed](only-writer-is-refused-over-its-new-keyless-row.md).

**Test.** The two tests on foreign keys and parents in `pushes.test.js`, and `loss_edit_of_a_row_with_no_key_vanishes_where_conflict_is_promised`.

**Passed over.** Ignoring the columns of foreign keys, or trusting the rowid, can delete another parent's child.

**Still open,** by reading. The edit still vanishes if the other writer changed over half of a new row whose rowid is no longer on record. An action through a unique column that is not the primary key gets `CONFLICT`.
