"""`--only-deleted` doubles keyless rows that a rebuild converted, if it copied them back in parts or onto equal values."""

from harness import Failure, finish
from schemas_kit import Workspace, is_refusal, rebuild, workspace

WAYS = {
    "parts": [
        "CREATE TABLE kept AS SELECT * FROM tags",
        "DROP TABLE tags",
        "CREATE TABLE tags(tag TEXT NOT NULL)",
        "INSERT INTO tags SELECT lower(tag) FROM kept WHERE rowid <= 1",
        "INSERT INTO tags SELECT lower(tag) FROM kept WHERE rowid > 1",
        "DROP TABLE kept",
    ],
    "equal": rebuild("tags", "(tag TEXT NOT NULL)", "tag", "lower(tag)").split(";")[:-1],
}
ROWS = {"parts": "('roof'), ('BOILER')", "equal": "('roof'), ('ROOF')"}

with workspace() as first:
    wrong = []
    for name, way in WAYS.items():
        w = Workspace(first.c, name=name)
        w.write("CREATE TABLE tags(tag TEXT)", f"INSERT INTO tags VALUES {ROWS[name]}")
        then = w.moment()
        w.write(*way)
        try:
            w.restore(then, only_deleted=True)
        except Failure as failure:
            assert is_refusal(failure), failure
        if len(got := w.rows("SELECT tag FROM tags")) != 2:
            wrong.append(f"{name}: {got}")
    finish(not wrong, f"expected two rows, as none was deleted, got {wrong}")
