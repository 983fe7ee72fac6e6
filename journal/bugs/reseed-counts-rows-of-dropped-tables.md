# A reseed seemed to delete the rows of a table that had been dropped long before

**Found by:** the tester of the operator's tools.

**How it showed:** The timeline gave a reseed "jobs: 3 rows deleted", where the diff across it had none. The preview counted them as lost.

**Cause:** The lake still holds a dropped own table's rows. A reseed deletes them, as the home may give that table's id out again. The preview counted each
delete, and the timeline gave them to the table as it last was.

**Fix:** Neither counts changes to a table that the lake shows as dropped. The record itself is as before, so earlier reseeds read rightly too.

**Test:** `wrong_timeline_says_a_reseed_deleted_rows_of_a_dropped_table`.
`a_group_that_is_put_back_stops_until_it_is_reseeded` had counted the one row of a dropped table, and now expects one fewer.

`a_group_that_is_put_back_stops_until_it_is_reseeded` no longer counts such a row. An independent review found that this lost its proof that the row is cleared away, so
its dropped table has a second row, which nothing overwrites.
