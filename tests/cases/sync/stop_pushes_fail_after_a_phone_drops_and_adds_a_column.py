"""A phone that drops a column and adds one while it has an unpushed row can never push again.

docs/live.md says that a refused push fails "until the cause is mended" at the home, and known-issues.md doesn't list
this cause. The client names the columns of unpushed rows by its present schema, and Push::rewrite in
crates/sync/src/push.rs passes on SQLite's own error, which names no way out.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id TEXT PRIMARY KEY, fax, city)")
    phone = Phone(c, TURSO_JS, "acme")
    phone.pull()
    phone.sql("INSERT INTO jobs VALUES ('a', '555', 'Leeds')")
    if CONTROL:
        phone.push()
    phone.sql("ALTER TABLE jobs DROP COLUMN fax")
    phone.sql("ALTER TABLE jobs ADD COLUMN note")
    refusal = phone.refusal("push") and phone.refusal("push")
    rows = c.rows("acme", "SELECT id, city FROM jobs")
    is_explained = bool(refusal) and "no column named" not in refusal and not CONTROL
finish(
    rows == ([] if is_explained else [["a", "Leeds"]]),
    f"the home has {rows}; the push said {refusal!r}",
)
