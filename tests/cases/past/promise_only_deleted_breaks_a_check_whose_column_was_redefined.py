"""`--only-deleted` brings back a row that breaks a CHECK, once a collation, type or formula has changed."""

from harness import finish
from schemas_kit import Workspace, rebuild, workspace

# The definition, what it was and becomes, and a value that no longer fits. '7' always does.
CHANGES = {
    "collation": ("(v TEXT COLLATE %s CHECK (v <> 'void'))", "BINARY", "NOCASE", "'VOID'"),
    "type": ("(v %s, CHECK (v > 5))", "INT", "TEXT", "10"),
    "strict": ("(v ANY CHECK (v <> 5)) %s", "STRICT", "", "'5'"),
    "formula": ("(v, a AS (v * %s), b AS (a + 0), CHECK (B < 100))", "1", "10", "50"),
}

with workspace() as first:
    for name, (definition, old, new, value) in CHANGES.items():
        w = Workspace(first.c, name=name)
        w.write(f"CREATE TABLE t{definition % old}", f"INSERT INTO t VALUES ({value}), ('7')")
        then = w.moment()
        w.write("DELETE FROM t", *rebuild("t", definition % new, "v").split(";")[:-1])
        [table] = w.restore(then, only_deleted=True)["tables"]
        got = (w.rows("PRAGMA integrity_check"), table["inserted"], table.get("left_out"))
        if got != ([["ok"]], 1, 1):
            finish(False, f"{name}: expected a sound table, a row and one left out, got {got}")
    finish(True, "each such row was left out and counted")
