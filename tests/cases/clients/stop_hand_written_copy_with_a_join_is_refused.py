"""A rebuild's copy that takes a new column from a joined table is refused as drizzle-kit's."""

# Control: the SELECT's names are qualified.

import sys

from harness import Failure, cluster, finish

NAMES: str = 't."id", u."b"' if "--control" in sys.argv else '"id", "b"'

with cluster() as c:
    c.create("d")
    for sql in ["t(id)", "u(t_id, b)", "__new_t(id, b)"]:
        c.rows("d", f"CREATE TABLE {sql}")
    c.rows("d", "INSERT INTO t VALUES (1)")
    c.rows("d", "INSERT INTO u VALUES (1, 5)")
    try:
        c.rows(
            "d", f'INSERT INTO `__new_t`("id", "b")\nSELECT {NAMES} FROM `t` JOIN u ON t_id = id'
        )
    except Failure as failure:
        finish(False, f"the copy got {failure}")
    rows = c.rows("d", "SELECT * FROM __new_t")
    finish(rows == [[1, 5]], f"it copied {rows}")
