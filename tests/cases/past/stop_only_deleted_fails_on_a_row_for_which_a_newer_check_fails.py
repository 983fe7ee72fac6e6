"""`--only-deleted` fails whole if a newer CHECK or index raises an error for one of the deleted rows."""

from harness import finish
from schemas_kit import Workspace, rebuild, workspace

COLUMNS = "(id INTEGER PRIMARY KEY, data TEXT %s)"
CHANGES = {
    "checked": rebuild("t", COLUMNS % "CHECK (data ->> 'n' > 0)", "id, data").split(";")[:-1],
    "indexed": ["CREATE UNIQUE INDEX n ON t(data ->> 'n')"],
}

with workspace() as first:
    for name, change in CHANGES.items():
        w = Workspace(first.c, name=name)
        w.write(f"CREATE TABLE t{COLUMNS % ''}")
        w.write("""INSERT INTO t VALUES (1, '{"n": 1}'), (2, 'junk'), (3, '{"n": 3}')""")
        then = w.moment()
        w.write("DELETE FROM t", *change)
        [table] = w.restore_or_fail(then, only_deleted=True)["tables"]
        got = (w.rows("SELECT id FROM t"), table.get("left_out"))
        if got != ([[1], [3]], 1):
            finish(False, f"{name}: expected two rows and one left out, got {got}")
    finish(True, "the junk was left out and counted")
