"""After a failed Python script has rolled back earlier writes, a script of only comments hides that, and commit() keeps half.

Promise: P1, T2; apps.md: "The connection's next write or `commit()` fails to say so".
Cause: crates/hrana/src/stray.rs lets every script run, and its reply clears the `is_astray` mark.
With --control, there is no such script.
"""

import sys
from typing import Any

from clients_kit import allow_pythons_libsql
from connectors_kit import need
from harness import CHECKOUT, cluster, finish

sys.path += map(str, CHECKOUT.glob("tests/clients/.venv/lib/*/site-packages"))
libsql = need("libsql")


def committed(db: Any) -> list[str] | None:
    db.execute("CREATE TABLE entries(side)")
    db.execute("INSERT INTO entries VALUES ('debit')")
    db.executescript("ALTER TABLE entries ADD COLUMN side; COMMIT;")
    if "--control" not in sys.argv:
        db.executescript("-- nothing to migrate in this release\n")
    try:
        db.execute("INSERT INTO entries VALUES ('credit')")
        db.commit()
    except ValueError:
        return None
    return [side for (side,) in db.execute("SELECT side FROM entries").fetchall()]


assert committed(libsql.connect(":memory:")) == ["debit", "credit"]
with cluster("--lakes", 1) as c:
    c.create("acme")
    allow_pythons_libsql(c, "acme")
    c.rows("acme", "SELECT 1")
    kept = committed(libsql.connect(f"{c.url}/db/acme/"))
    finish(kept in (None, ["debit", "credit"]), f"commit() kept {kept}" if kept else "it was told")
