"""After a failed Python script has rolled back earlier writes, a second script hides that, and commit() succeeds with half.

Promise: P1, T2; apps.md: "The connection's next write or `commit()` fails to say so". Cause: hrana/src/stray.rs refuses a stray
statement but lets a script through. It commits alone, and its reply clears the `is_astray` mark. The same client on a file
keeps both rows. A failure of the write or of commit() passes. The control sends the second write with execute().
"""

import sys
from contextlib import suppress
from typing import Any

from clients_kit import allow_pythons_libsql
from connectors_kit import need
from harness import CHECKOUT, cluster, finish

sys.path += map(str, CHECKOUT.glob("tests/clients/.venv/lib/*/site-packages"))
libsql = need("libsql")


def committed(db: Any) -> list[str] | None:
    db.execute("CREATE TABLE entries(side)")
    db.execute("INSERT INTO entries VALUES ('debit')")
    with suppress(ValueError):
        db.cursor().executescript("ALTER TABLE entries ADD COLUMN side; COMMIT;")
    write = db.execute if "--control" in sys.argv else db.cursor().executescript
    try:
        write("INSERT INTO entries VALUES ('credit');")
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
    finish(kept in (None, ["debit", "credit"]), f"commit() kept {kept}")
