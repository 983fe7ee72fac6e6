"""`--only-deleted` doubles keyless rows that a release copied aside and back, with or without converting them."""

from harness import Failure, finish
from schemas_kit import Workspace, is_refusal, rebuild, workspace

TABLE = "(who TEXT, spent INTEGER)"
ASIDE = """CREATE TEMP TABLE kept AS SELECT * FROM hours; DELETE FROM hours;
    INSERT INTO hours SELECT who, {} FROM kept; DROP TABLE kept;"""
# A release, the restore's options, and whether it may be refused.
WAYS = {
    "same": (ASIDE.format("spent"), {}, False),
    "plain": (ASIDE.format("spent * 60"), {}, True),
    "with": (ASIDE.format("spent * 60"), {"with_releases": [2]}, False),
    "without": (ASIDE.format("spent * 60"), {"without_releases": [2]}, True),
    "rebuilt": (
        rebuild("hours", TABLE, "who, spent", "who, spent * 60"),
        {"without_releases": [2]},
        True,
    ),
}

with workspace() as first:
    wrong = []
    for name, (release, options, may_refuse) in WAYS.items():
        w = Workspace(first.c, f"CREATE TABLE hours{TABLE};", name)
        w.write("INSERT INTO hours VALUES ('ann', 1), ('bob', 2), ('cy', 3)")
        then = w.moment()
        w.write("DELETE FROM hours WHERE who = 'ann'")
        w.publish(release, retire_before=2)
        w.upgrade()
        expected = [["ann"], ["bob"], ["cy"]]
        try:
            w.restore(then, only_deleted=True, **options)
        except Failure as failure:
            if not (may_refuse and is_refusal(failure)):
                wrong.append(f"{name}: {failure}")
            expected = expected[1:]
        if (got := w.rows("SELECT who FROM hours ORDER BY 1")) != expected:
            wrong.append(f"{name}: {got}")
    finish(not wrong, f"expected everybody once, got {wrong}")
