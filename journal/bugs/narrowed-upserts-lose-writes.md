# Narrowing upserts lost writes, and made pushes too large

**Found by** an independent tester, which was a model.

[An earlier fix](upsert-resets-other-columns.md) made the first three. Turso 0.7 records the notes of a statement's later rows after all of its changes,
so they also come just before the next statement's.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After an upsert of several rows and a pull, a row that was deleted and made anew kept its old values | The pull's note came last, so no trigger parted the upsert's notes from the delete | A pull's note parts them |
| After such an upsert, one by a unique column was lost | Each unique key recorded a blank, even with no clash. One that came last hid the clash from the other triggers, so this upsert got the first one's notes | A key with no clash records nothing |
| A transaction of 4,000 upserts of 25 columns got `TOO_LARGE` for good | Each column's note was a statement of 350 bytes | One note has a bit for each of 40 columns |
| An upsert by a unique column reset other columns, and after a pull deleted the row's children | The same blank | The same |

**Test.** The cases `loss_row_made_anew`, the two `loss_upsert_by_a_unique_column` and `stop_transaction_of_4000_upserts`. The last is slow, so CI counts the notes in `pushes.test.js` instead.
In 120 random runs of upserts, replaces, deletes and pulls on tables with a primary key and a unique column, the home ended as the phone did.

**Cost.** An upserted row still adds three or more notes to its push, about 1 KB. The case of 4,000 rows took 60 s, and 30 s to fail before, in single runs on a busy machine.

**What failed.** A trigger that named a view's columns broke every `DROP COLUMN`, so the bits and their group share one value.

**An upsert whose keys clash with several rows** got no note of its columns, unless it updated the last that was noted. It reset the others, and after a pull deleted the row's children.
The triggers now look at as many notes as the table has unique keys, which makes each of them longer. The tests are `loss_upsert_that_clashes_with_two_rows` and one in `pushes.test.js`.
