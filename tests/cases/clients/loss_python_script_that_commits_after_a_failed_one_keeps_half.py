"""After a failed Python script has rolled back earlier writes, a script that ends in COMMIT keeps only its own (T2)."""

import sys
from typing import Any

from clients_kit import allow_pythons_libsql
from connectors_kit import need
from harness import CHECKOUT, cluster, finish

sys.path += map(str, CHECKOUT.glob("tests/clients/.venv/lib/*/site-packages"))
libsql = need("libsql")


def committed(db: Any) -> list[str]:
    db.execute("CREATE TABLE entries(side)")
    db.execute("INSERT INTO entries VALUES ('debit')")
    db.executescript("ALTER TABLE entries ADD COLUMN side; COMMIT;")
    db.executescript("INSERT INTO entries VALUES ('credit'); COMMIT;")
    return [side for (side,) in db.execute("SELECT side FROM entries").fetchall()]


assert committed(libsql.connect(":memory:")) == ["debit", "credit"]
with cluster("--lakes", 1) as c:
    c.create("acme")
    allow_pythons_libsql(c, "acme")
    c.rows("acme", "SELECT 1")
    kept = committed(libsql.connect(f"{c.url}/db/acme/"))
    finish(kept in ([], ["debit", "credit"]), f"the scripts kept {kept}")
