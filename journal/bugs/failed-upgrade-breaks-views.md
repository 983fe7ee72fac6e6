# One database that couldn't take a UNIQUE made a view unreadable for all

Found by the review of 0.3.0. Cases: `analysts/stop_one_failed_upgrade_breaks_views_for_all`,
`analysts/stop_failed_rebuild_breaks_a_view_for_all`.

**How it showed.** The view failed with that database's duplicate, even when asked about another.

**Cause.** Each database's rows were copied into tables with the newest version's unique keys.

**Fix.** The copies have a plain index for each unique one, and for each `UNIQUE` in a definition.

**Data.** Nothing stored was wrong.

**Cost.** SQLite may plan a view's joins a little otherwise than at a home.

**Tests.** The cases.
