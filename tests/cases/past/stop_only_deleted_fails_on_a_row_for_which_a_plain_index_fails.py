"""`--only-deleted` fails whole if a newer index that isn't unique raises an error for one deleted row."""

# The changelog says that it leaves such a row out. In the control the index is unique.

import sys

from harness import finish
from schemas_kit import workspace

UNIQUE = "UNIQUE" if "--control" in sys.argv else ""

with workspace() as w:
    w.write("CREATE TABLE t(id INTEGER PRIMARY KEY, data TEXT)")
    w.write("""INSERT INTO t VALUES (1, '{"n": 1}'), (2, 'junk'), (3, '{"n": 3}')""")
    then = w.moment()
    w.write("DELETE FROM t", f"CREATE {UNIQUE} INDEX n ON t(data ->> 'n')")
    [table] = w.restore_or_fail(then, only_deleted=True)["tables"]
    got = (w.rows("SELECT id FROM t"), table.get("left_out"))
    finish(got == ([[1], [3]], 1), f"expected two rows and one left out, got {got}")
