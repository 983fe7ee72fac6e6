"""Short scripts end otherwise than in SQLite, because of what the home does around each statement.

Promise: T5. Each script is one request, and the text is in its last result.
"""

from edge_kit import Stream, numbers
from harness import Failure, cluster, finish

PARENT = ["CREATE TABLE jobs(id INTEGER PRIMARY KEY)", "INSERT INTO jobs VALUES (1)"]
SEARCH = "CREATE VIRTUAL TABLE search USING fts5(title)"
TO_SHADOW = "CREATE TABLE options(name REFERENCES search_config(k))"
FILL = "INSERT INTO _alembic_tmp_jobs"
MANY_JOBS = f"INSERT INTO jobs SELECT i + 1 FROM {numbers(50_000)}"
REBUILD = [
    "CREATE TABLE _alembic_tmp_jobs(id INTEGER PRIMARY KEY)",
    f"{FILL} SELECT id FROM jobs",
    '\nDROP TABLE "jobs"',
    "ALTER TABLE _alembic_tmp_jobs RENAME TO jobs",
]
# Alembic makes its copy first, and sends the rest in one transaction.
WHOLE = [REBUILD[0], "BEGIN", *REBUILD[1:], "COMMIT"]


def family(action: str) -> list[str]:
    child = f"CREATE TABLE visits(job REFERENCES jobs ON DELETE {action})"
    return [*PARENT, child, "INSERT INTO visits VALUES (1)"]


VISITS = "SELECT * FROM visits"
WRITTEN = [SEARCH, "BEGIN", "INSERT INTO search VALUES ('pump')"]
SCRIPTS = [
    (
        [
            *WRITTEN,
            "PRAGMA query_only = 1",
            "SAVEPOINT a",
            "COMMIT",
            "SELECT * FROM search('pump')",
        ],
        "pump",
    ),
    ([*family("RESTRICT"), "PRAGMA defer_foreign_keys = ON", "REPLACE INTO jobs VALUES (1)"], "[]"),
    (
        [*PARENT, "PRAGMA defer_foreign_keys = ON", "BEGIN", "COMMIT", "PRAGMA defer_foreign_keys"],
        "[[0]]",
    ),
    (["CREATE TABLE t AS SELECT 1 a", "ALTER TABLE t ALTER COLUMN a TO a CHECK (0)"], "CHECK"),
    (["CREATE TABLE t AS SELECT 1 a, NULL b", "ALTER TABLE t ALTER COLUMN a TO a CHECK (b)"], "[]"),
    ([SEARCH, TO_SHADOW], "BAD_REQUEST"),
    ([TO_SHADOW, SEARCH], "BAD_REQUEST"),
    ([*family("CASCADE"), *WHOLE, VISITS], "[[1]]"),
    ([*family("SET NULL"), "BEGIN", *REBUILD, "COMMIT", VISITS], "[[1]]"),
    ([*family("RESTRICT"), "BEGIN", *REBUILD, "DELETE FROM jobs"], "FOREIGN KEY"),
    ([*family("CASCADE"), *REBUILD[:3]], "not filled in this transaction"),
    ([*family("CASCADE"), *REBUILD[:2], "BEGIN", REBUILD[2]], "not filled in this transaction"),
    ([*family("CASCADE"), *WHOLE[:4], "ROLLBACK", VISITS], "[[1]]"),
    ([*family("CASCADE"), "DROP TABLE jobs", VISITS], "[]"),
    ([*family("CASCADE"), REBUILD[0], "DROP TABLE jobs", VISITS], "[]"),
    ([*family("CASCADE"), *REBUILD[:2], "INSERT INTO jobs VALUES (2)", REBUILD[2]], "other rows"),
    ([*family("CASCADE"), REBUILD[0], f"{FILL} VALUES (2)", REBUILD[2]], "other rows"),
    ([*family("CASCADE"), REBUILD[0].replace("INTEGER", "TEXT"), *WHOLE[1:], VISITS], "[[1]]"),
    (
        [
            *(sql.replace("jobs", "'tasks'") for sql in family("CASCADE")),
            "ALTER TABLE tasks RENAME TO JOBS",
            *WHOLE,
            VISITS,
        ],
        "[[1]]",
    ),
    ([*(sql.replace("jobs", "'Jobs'") for sql in family("CASCADE")), *WHOLE, VISITS], "[[1]]"),
    ([*family("CASCADE"), MANY_JOBS, *WHOLE, VISITS], "[[1]]"),
]

with cluster("--lakes", 1) as c:
    faults = []
    for number, (script, due) in enumerate(SCRIPTS):
        c.create(f"acme-{number}")
        *earlier, last = Stream(c, f"acme-{number}").send(*script)
        if due not in str(last) or any(
            isinstance(it, Failure) and it is not last for it in earlier
        ):
            faults.append(f"{script} gave {[*earlier, last]}")

finish(not faults, "; ".join(faults) or "each script ends as it should")
