"""A restore or an undo leaves rows out of step and raises no doubt, if their link shows in no one record.

Each must be refused by its doubt's name, change nothing, and go ahead once that is accepted.
"""

from concurrent.futures import ThreadPoolExecutor

from doubts_kit import insist
from harness import cluster, finish
from schemas_kit import Workspace

TABLES = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, title, top);
CREATE TABLE parts(id INTEGER PRIMARY KEY, job, qty, job_title);"""
ROWS = [
    "INSERT INTO jobs(id, title) VALUES (1, 'Pump'), (2, 'Roof')",
    "INSERT INTO parts(id, job, qty) VALUES (1, 1, 5), (2, 1, 9), (3, 2, 4)",
]
TITLES = """CREATE TRIGGER copied AFTER INSERT ON parts BEGIN
UPDATE parts SET job_title = (SELECT title FROM jobs WHERE id = new.job) WHERE id = new.id; END;"""
RENAMES = """CREATE TRIGGER renamed AFTER UPDATE OF title ON jobs BEGIN
UPDATE parts SET job_title = new.title WHERE job = new.id; END;"""
TOPS = "".join(
    f"""CREATE TRIGGER on_{event} AFTER {event} ON parts BEGIN
    UPDATE jobs SET top = (SELECT max(qty) FROM parts WHERE job = jobs.id) WHERE id = {row}.job; END;"""
    for event, row in [("insert", "new"), ("update", "new"), ("delete", "old")]
)
FIRSTS = "(SELECT min(id) FROM parts GROUP BY job)"
MERGE = f"""UPDATE parts SET qty = (SELECT sum(qty) FROM parts o WHERE o.job = parts.job)
WHERE id IN {FIRSTS}; DELETE FROM parts WHERE id NOT IN {FIRSTS};"""
SPLIT = "INSERT INTO parts(qty) SELECT qty - 3 FROM parts; UPDATE parts SET qty = 3;"
EXPAND = """CREATE TABLE tasks(id INTEGER PRIMARY KEY, name); INSERT INTO tasks SELECT id, title FROM jobs;
CREATE TRIGGER i AFTER INSERT ON jobs BEGIN INSERT INTO tasks VALUES (new.id, new.title); END;
CREATE TRIGGER u AFTER UPDATE ON jobs BEGIN UPDATE tasks SET name = new.title WHERE id = new.id; END;
CREATE TRIGGER d AFTER DELETE ON jobs BEGIN DELETE FROM tasks WHERE id = old.id; END;"""
SPOIL, ADD = "UPDATE jobs SET title = 'oops'", "INSERT INTO parts(job, qty) VALUES (1, 1)"
DROP, EDIT = "DELETE FROM parts WHERE id = 1", "UPDATE parts SET qty = qty + 1 WHERE id = 1"
UNDO, DELETED = "--undo-upgrade 2", "--only-deleted"
# The triggers, what happens, the restore and its doubt. A step that ends in a semicolon is a release.
CASES: dict[str, tuple[str, list[str], str, str]] = {
    "merge": ("", [MERGE, EDIT], UNDO, "partly"),
    "split": ("", [SPLIT, EDIT], UNDO, "partly"),
    "copied-since": (TITLES, [SPOIL + ";", ADD], UNDO, "follows:parts"),
    "maximum": (TOPS, [DROP + ";", "UPDATE parts SET qty = 1"], UNDO, "follows:jobs"),
    "newer-triggers": ("", [DROP + ";", TOPS], UNDO, "follows:jobs"),
    "renamed-since": (RENAMES, [DROP + ";", SPOIL], UNDO, "follows:parts"),
    "read": (TITLES, [SPOIL, ADD], "--table jobs", "follows:parts"),
    "stale": (RENAMES, [DROP, SPOIL], DELETED, "follows:parts"),
    "contract": (
        "",
        [EXPAND, "DROP TABLE jobs;", "moment", SPOIL],
        "--table tasks",
        "follows:tasks",
    ),
    "merged-at-home": (
        "",
        ["UPDATE parts SET job = id", "moment", "UPDATE parts SET job = 1", MERGE],
        DELETED,
        "later:parts",
    ),
    "undone": ("", ["UPDATE parts SET qty = qty * 100;", "undo", DROP], DELETED, "undone:2"),
}


def is_overlooked(name: str) -> bool:
    triggers, steps, options, doubt = CASES[name]
    w = Workspace(c, TABLES + triggers, name)
    w.write(*ROWS)
    at = w.moment()
    for step in steps:
        if step == "moment":
            at = w.moment()
        elif step == "undo":
            c.cli("db", "restore", name, *UNDO.split()).check_returncode()
        elif step.endswith(";"):
            w.publish(step)
            w.upgrade()
        else:
            w.write(step, version=1)
    words = options.split() + ([] if options == UNDO else [at])
    return f"Accepted {doubt}:" not in insist(c, name, *words, option=f"--accept {doubt}")


with cluster() as c, ThreadPoolExecutor(6) as pool:
    overlooked = [
        name for name, it in zip(CASES, pool.map(is_overlooked, CASES), strict=True) if it
    ]
finish(not overlooked, f"these went ahead with no doubt: {overlooked}")
