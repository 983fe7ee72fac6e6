"""A phone that rebuilds a table by create, copy, drop and rename can never push again.

docs/live.md says that a refused push fails "until the cause is mended" at the home, and known-issues.md doesn't list
this cause. The client names the columns of unpushed rows by its present schema, and Push::rewrite in
crates/sync/src/push.rs passes on SQLite's own error, which names no way out. The control keeps the new table's name.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id TEXT PRIMARY KEY)")
    c.rows("acme", "INSERT INTO jobs VALUES ('a')")
    phone = Phone(c, TURSO_JS, "acme")
    phone.pull()
    phone.sql("CREATE TABLE fresh(id TEXT PRIMARY KEY, state)")
    phone.sql("INSERT INTO fresh SELECT id, 'open' FROM jobs")
    phone.sql("DROP TABLE jobs")
    if not CONTROL:
        phone.sql("ALTER TABLE fresh RENAME TO jobs")
    refusal = phone.refusal("push") and phone.refusal("push")
    rows = c.rows("acme", "SELECT * FROM fresh" if CONTROL else "SELECT * FROM jobs")
    is_explained = bool(refusal) and "syntax error" not in refusal and not CONTROL
finish(
    rows == ([["a"]] if is_explained else [["a", "open"]]),
    f"the home has {rows}; the push said {refusal!r}",
)
