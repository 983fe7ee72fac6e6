"""After a script's `OR ROLLBACK` has raised and ended the transaction, Python's later scripts are dropped in silence.

SQLite is then in autocommit, and commits them.
Promise: P1, T2. The home says that the failed transaction is still open, so the client is marked as
astray. That mark is therefore no reason to refuse a script.
With --control, the first script has no conflict.
"""

import sys
from contextlib import suppress
from typing import Any

from clients_kit import allow_pythons_libsql
from connectors_kit import need
from harness import CHECKOUT, cluster, finish

sys.path += map(str, CHECKOUT.glob("tests/clients/.venv/lib/*/site-packages"))
libsql = need("libsql")
SECOND: int = 2 if "--control" in sys.argv else 1


def run(db: Any) -> list[int]:
    db.execute("CREATE TABLE t(a UNIQUE ON CONFLICT ROLLBACK)")
    db.execute("INSERT INTO t VALUES (1)")
    with suppress(ValueError):
        db.cursor().executescript(f"INSERT INTO t VALUES ({SECOND}); COMMIT;")
    for n in (7, 8, 9):
        db.executescript(f"INSERT INTO t VALUES ({n});")
    db.rollback()  # so that only what was committed is read
    return [a for (a,) in db.execute("SELECT a FROM t").fetchall()]


want: list[int] = run(libsql.connect(":memory:"))
with cluster("--lakes", 1) as c:
    c.create("acme")
    allow_pythons_libsql(c, "acme")
    c.rows("acme", "SELECT 1")
    got: list[int] = run(libsql.connect(f"{c.url}/db/acme/"))
    finish(got == want, f"SQLite committed {want}, and Tidewater {got}")
