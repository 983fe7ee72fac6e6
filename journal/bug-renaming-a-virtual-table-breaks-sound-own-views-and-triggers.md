# Renaming a virtual table breaks sound own views and triggers (open)

Found by the tester of the fixes of clients and SQL. Case: `stop_renaming_a_virtual_table_breaks_sound_own_views_and_triggers`,
which is expected to fail.

**How it shows.** A release that renames a full-text table breaks a database's own view or trigger that has `table MATCH …`, and
says nothing.

**Cause.** The rename runs with `writable_schema` (`d87f313`), which also hides the errors that it makes. That fix stays, as a
stale view stopped all of a database's clients before it.

**Tried.** Nothing yet.
