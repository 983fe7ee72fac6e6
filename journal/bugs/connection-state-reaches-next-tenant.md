# A shared connection kept state from its last tenant

**Found by** the review of 0.3.0.

**Cases.** `wrong_failed_pragma_changes_like_for_other_tenants`, `wrong_stopped_search_forgets_fts5_ranking`,
`wrong_imported_rtree_breaks_its_neighbours`, `wrong_check_through_a_view_reports_damage`,
`leak_changes_gives_another_tenants_count`, `leak_fts5_cursor_number_counts_other_tenants_searches`.

**Cause.** Only pages were dropped between tenants. The engine tried to list what virtual tables cache, and missed some.

**Fix.** This is all that `struct sqlite3` and the extensions keep between transactions, and what becomes of it.

| State | Between tenants |
| --- | --- |
| Pages | Dropped |
| The loaded schema | Equal by the fingerprint. A connection whose schema was [changed or reloaded](schema-changed-unnoticed.md) is closed |
| Virtual tables, with their settings, layouts, node sizes and statements | Disconnected, and every cached statement that holds one is dropped |
| FTS5's cursor numbers | Start again |
| `changes()`, `total_changes()`, `last_insert_rowid()` | Set from the session before each statement, in SQLite's own fields |
| Switches, and the definition of `LIKE` | Part of the pool's key, which changes only once the pragma has worked. If it fails, the connection is closed |
| `defer_foreign_keys` | The connection is closed |
| Other pragmas | The guard never lets them take effect |
| The temporary database | Never has objects. A connection that opened it is closed, as `database_list` would tell |
| Modules that are made on first use (`pragma_*`, `json_each`) | Hold no data, and are left out of `module_list` |
| Functions, collations, tokenizers | No SQL can define one |
| Cached statements | Every parameter is bound again. `sqlite_stmt` is refused |
| The pager's `data_version` | Refused |
| The clock and `random()` | Come from the request |
| Savepoints, deferred violations, the last error | End with the transaction or the next call |

FTS5 is also patched to load its settings again if loading them failed.

**Not chosen.** Keeping such a connection for its own database. One database's pages also change through other connections,
and under other leaders, so the caches could still be stale.

**Stored data.** Nothing stored was wrong, but for what a statement did with a wrong answer. History has the rows from before.

**Cost.** Each request that uses a full-text index or an R*Tree opens it and prepares its statements again.

**Tests.** The cases, `crates/engine/tests/engine/sharing.rs`, which stands in for the slow case of the stopped search, and
`random::so_do_tenants_with_virtual_tables_and_odd_text`.
