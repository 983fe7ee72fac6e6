# Feed is refused for a column named like a function (open)

Found by the tester of the fixes of clients and SQL. Case: `stop_feed_is_refused_for_a_column_named_like_a_function`, which is
expected to fail.

**How it shows.** The feed is refused across a release that adds or renames a column whose name is that of a function in a virtual
column's formula.

**Cause.** The comparison of formulas (`4d5d37a`) takes a function's name for a column's. That fix stays, as the feed kept wrong
values before it.

**Tried.** Nothing yet.
