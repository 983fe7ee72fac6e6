# An undo corrupted a search index over a join

**Found by** an independent tester, which was a model.

**How it showed.** Searches missed the rows that came back, and deleting one gave `SQLITE_CORRUPT`.

**Cause.** Tables went back in the order of their creation, so a trigger's join found no parent.

**Fix.** Parents, and tables that an index's insert triggers read, go first. Rows of a table that such triggers read are deleted last.

**Cost and limits.** If a parent that is to be deleted is in the way of one that comes back, it is still deleted before its children.

**Tests.** `wrong_undo_corrupts_a_search_index_over_a_join` and `an_index_over_a_join_finds_its_parents_for_as_long_as_it_needs_them`.
