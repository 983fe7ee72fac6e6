"""Where Python's `libsql` is refused, its sound scripts are kept, and `commit()` raises after one that has failed.

Each program runs on a plain connection and on an embedded replica, in a new database with no app.
"""

import sys
from contextlib import suppress
from typing import Any

from connectors_kit import need
from harness import CHECKOUT, cluster, finish

sys.path += map(str, CHECKOUT.glob("tests/clients/.venv/lib/*/site-packages"))
libsql = need("libsql")

ONE, TWO, BAD = "INSERT INTO t VALUES (1);", "INSERT INTO t VALUES (2);", "DELETE FROM missing;"
# The scripts, whether `commit()` then succeeds, and the rows that are kept.
PROGRAMS: list[tuple[list[str], bool, list[int]]] = [
    ([ONE, TWO], True, [1, 2]),
    ([f"BEGIN; {ONE} COMMIT;", f"BEGIN; {TWO}"], True, [1, 2]),
    ([ONE + BAD + TWO], False, [1]),
    ([BAD, ONE, TWO], False, [1, 2]),
    ([f"BEGIN; {ONE} {BAD} COMMIT;"], False, []),
    ([f"BEGIN; {ONE} {BAD}"], False, []),
    ([f"BEGIN; {ONE}", BAD, TWO], False, []),
    ([f"BEGIN; {ONE}", BAD, f"{TWO} COMMIT;"], False, []),
    ([f"BEGIN; {ONE}", f"{BAD} COMMIT;", TWO], False, []),
    (["BEGIN;", ONE], False, []),
]
# A replica itself refuses a BEGIN while it thinks that it is in a transaction.
PLAIN_PROGRAMS: list[tuple[list[str], bool, list[int]]] = [
    ([BAD, f"BEGIN; {ONE} COMMIT;"], False, [1]),
    ([BAD, f"BEGIN; {ONE}"], False, []),
]


def commits(db: Any, scripts: list[str]) -> bool:
    for script in scripts:
        db.executescript(script)
    try:
        db.commit()
    except ValueError:
        return False
    return True


with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE t (a)")
    url, faults = f"{c.url}/db/acme/", []
    plain = libsql.connect(url)
    replica = libsql.connect(str(c.folder.parent / "local.db"), sync_url=url, auth_token="")
    for db, programs in [(plain, PROGRAMS + PLAIN_PROGRAMS), (replica, PROGRAMS)]:
        for scripts, *expected in programs:
            got = [commits(db, scripts), [a for (a,) in c.rows("acme", "SELECT a FROM t")]]
            faults += [f"{scripts} gave {got}"] * (got != expected)
            with suppress(ValueError):
                db.rollback()
            c.rows("acme", "DELETE FROM t")
        try:
            db.execute(ONE)
            faults.append("a statement was run")
        except ValueError as error:
            assert "db python-libsql acme --allow" in str(error), error
    if commits(libsql.connect(f"{c.url}/db/absent/"), [ONE]):
        faults.append("a script for a database that doesn't exist was committed")
    finish(not faults, "; ".join(faults) or "each commit told the truth")
