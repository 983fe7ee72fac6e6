# An upsert of several keyless rows failed its push

**Found by** an independent tester, which was a model.

**How it showed.** In a table with a unique column and no primary key, JavaScript's push broke that constraint, as in 0.4.0.

**Cause.** The upsert's insert was sought only after its note, but a later row's comes before.

**Fix.** It is also sought among the changes just before the notes, if the note follows its row's clash and no update follows it.

**Test.** `stop_upsert_of_several_rows_with_no_key`, and "upserts of several rows end as on the phone" in `pushes.test.js`.

**Still open.** Of 60 random runs on such a table, 40 failed before and 14 do now. In each of those, a pull failed aloud on the unique column as it replayed upserts.
That has a marked test in `pushes.test.js`. Push first.

That pull fails on 0.4.0 too, from both clients, and so does the one that replays a `REPLACE` of a new row whose rowid another writer has taken. No fix caused them.
