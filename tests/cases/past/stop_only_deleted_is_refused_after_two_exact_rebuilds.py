"""`--only-deleted` is refused for an own table with no key after two rebuilds that changed no value."""

# A row was deleted and another inserted between them. The control has one rebuild.

import sys

from harness import finish
from schemas_kit import rebuild, workspace

REBUILD = rebuild("log", "(text TEXT NOT NULL)", "text").split(";")[:-1]

with workspace() as w:
    w.write("CREATE TABLE log(text TEXT)", "INSERT INTO log VALUES ('a'), ('b')")
    then = w.moment()
    if "--control" not in sys.argv:
        w.together(*REBUILD)
    w.write("DELETE FROM log WHERE text = 'a'", "INSERT INTO log VALUES ('c')")
    w.together(*REBUILD)
    w.restore_or_fail(then, only_deleted=True)
    got = w.rows("SELECT text FROM log ORDER BY 1")
    finish(got == [["a"], ["b"], ["c"]], f"expected a, b and c, got {got}")
