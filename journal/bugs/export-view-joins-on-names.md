# An export's view differed for a join on names

- **Found by:** the tester of the last mends, for a `NATURAL JOIN` over a join in brackets. Random joins of up to four tables showed the rest.
- **Cases:** `wrong_export_view_differs_for_a_join_on_names`
- **How it showed:** A view over a retyped column had its values under the wrong columns, or other rows than at the home.
- **Cause:** An export spells out `*`, `NATURAL` and `USING`, and missed four of SQLite's rules. In a nested join, `*` gives the shared columns
  before their table's others. Only the first column of a name there is joined on. `t.*` gives the table's own values, even beside a `RIGHT JOIN`.
  And a join after a `RIGHT JOIN` compares the first of the shared columns that isn't NULL.
- **Fix:** It follows those rules. Two forms rest on columns that SQLite makes up, and now fail with the usual message: a `NATURAL JOIN` of two
  nested joins, which compares their rowids too, and a nested `RIGHT` or `FULL JOIN` on a column of a table before the last.
- **Data that it reached:** None, as no release had the bug.
- **Cost:** Those two forms fail even where their rows happened to agree.

**What the tester of this fix found:** After a `RIGHT JOIN`, the next join compared a `coalesce`, which has no collation or affinity
(`wrong_export_view_loses_a_keys_collation_after_a_right_join`). For a key that is not retyped, it compares the right table's column again, as before.

After a `FULL JOIN` the shared name is such a `coalesce` wherever it is used, and at a home it has the first column's collation and affinity. It is now
written as a conversion is, which states both (`wrong_export_view_loses_a_keys_collation_after_a_full_join`).
