"""`--without-release` gives each row with a NULL in its key the value of the last such row."""

from harness import Failure, finish
from schemas_kit import Workspace, rebuild, workspace

DROP, ADD = "ALTER TABLE t DROP COLUMN cost;", "ALTER TABLE t ADD COLUMN cost;"
NULLS, SHORT = "(code TEXT PRIMARY KEY, name, cost)", "(code TEXT PRIMARY KEY, name)"
CASED = "(code TEXT COLLATE NOCASE, name, cost, PRIMARY KEY (code COLLATE BINARY))"
NO_KEY, ID = "(code, name, cost)", "(id INTEGER PRIMARY KEY, code, name, cost)"
WANTED = [["b", 2], ["c", 3], ["d", 4]]
# The table, two rows' keys, the releases, and whether leaving the last out may be refused.
CASES = {
    "nulls": (NULLS, "NULL", "NULL", [DROP + ADD], False),
    "cased": (CASED, "'x'", "'X'", [DROP + ADD], False),
    "rebuilt": (NULLS, "NULL", "NULL", [rebuild("t", NULLS, "code, name")], False),
    "apart": (NULLS, "NULL", "NULL", [DROP, rebuild("t", SHORT, "code, name"), ADD], True),
    "numbered": (NO_KEY, "NULL", "NULL", [rebuild("t", ID, "code, name")], True),
}

with workspace() as first:
    wrong = []
    for name, (table, b, c, releases, may_refuse) in CASES.items():
        w = Workspace(first.c, f"CREATE TABLE t{table};", name)
        w.write(f"INSERT INTO t VALUES ('a', 'a', 1), ({b}, 'b', 2), ({c}, 'c', 3), ('d', 'd', 4)")
        w.write("DELETE FROM t WHERE name = 'a'")
        then = w.moment()
        for release in releases:
            w.publish(release)
        try:
            w.restore(then, without_releases=[w.version], with_releases=list(range(2, w.version)))
        except Failure as failure:
            if not (may_refuse and "numbered anew" in failure.message):
                wrong.append(f"{name}: {failure}")
            continue
        if (got := w.rows("SELECT name, cost FROM t ORDER BY name")) != WANTED:
            wrong.append(f"{name}: {got}")
    finish(not wrong, f"expected each row to have its own cost, and these don't: {wrong}")
