"""A Python write through a view that returns text that isn't UTF-8 gets BAD_REQUEST, but is applied.

Promise: E1; apps.md: "If it has changed rows, its error says so". Cause: hrana/src/unreadable.rs takes `affected == 0` for
"changed nothing", but SQLite doesn't count an INSTEAD OF trigger's rows. The control's text is valid.
"""

import sys

from clients_kit import allow_pythons_libsql
from connectors_kit import need
from harness import CHECKOUT, cluster, finish

sys.path += map(str, CHECKOUT.glob("tests/clients/.venv/lib/*/site-packages"))
libsql = need("libsql")
TEXT: str = "61" if "--control" in sys.argv else "ff"

with cluster("--lakes", 1) as c:
    c.create("acme")
    allow_pythons_libsql(c, "acme")
    c.rows("acme", "CREATE TABLE t(a)")
    c.rows("acme", "CREATE VIEW v AS SELECT a FROM t")
    c.rows(
        "acme", "CREATE TRIGGER g INSTEAD OF INSERT ON v BEGIN INSERT INTO t VALUES (new.a); END"
    )
    db, said = libsql.connect(f"{c.url}/db/acme/"), "ok"
    try:
        db.execute(f"INSERT INTO v VALUES (CAST(x'{TEXT}' AS TEXT)) RETURNING a").fetchall()
    except ValueError as error:
        said = str(error)
    db.commit()
    rows = c.rows("acme", "SELECT hex(a) FROM t")
    finish(not (rows and "BAD_REQUEST" in said), f"the table has {rows} after: {said}")
