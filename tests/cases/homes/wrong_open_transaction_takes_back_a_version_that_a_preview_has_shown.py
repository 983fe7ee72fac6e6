"""A client reads a new version beside an open transaction, whose commit then takes that version back.

Promise: P3, and docs/schema-changes.md, where a version that a preview has shown stays. A read of
version 2 succeeds, and the same read then gets CONFLICT for good, or "no such table" with no version.

Cause: `upgrade_needs_no_rows` (edge/src/home/previews.rs, 5fc30984) asks only whether
`App::pending` lists a table. It lists none for a new column whose default must meet a foreign key or
its own CHECK, and it knows nothing of names that the transaction takes. So a preview is shown, the
transaction commits, and the real upgrade fails. At 0.4.0 the first read waits and gets UNAVAILABLE.
With --control, the transaction is rolled back.
"""

from concurrent.futures import ThreadPoolExecutor

from edge_kit import Stream, attempt
from harness import cluster, finish
from homes_kit import IS_CONTROL, kept_open

FIRST = """
CREATE TABLE jobs (id INTEGER PRIMARY KEY, price INTEGER);
CREATE TABLE teams (id INTEGER PRIMARY KEY);
"""
TAGS = "CREATE TABLE tags (id INTEGER PRIMARY KEY, name TEXT);"
READ = "SELECT count(*) FROM tags"
JOB = "INSERT INTO jobs VALUES (1, 5)"
CASES = {
    "key": ("ALTER TABLE jobs ADD COLUMN team INTEGER DEFAULT 1 REFERENCES teams;", JOB),
    "check": ("ALTER TABLE jobs ADD COLUMN visits INTEGER DEFAULT 0 CHECK (visits > 0);", JOB),
    "name": ("", "CREATE TABLE tags (label)"),
}

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:

    def fault(name: str) -> str:
        migration, write = CASES[name]
        c.publish(name, 1, FIRST)
        c.create(name, name)
        writer, paths = Stream(c, name), [f"{name}/schema/2", name]
        writer.must("BEGIN", write)
        with kept_open(writer):
            c.publish(name, 2, migration + TAGS)
            before = attempt(c, paths[0], READ, patience=0)
        writer.send("ROLLBACK" if IS_CONTROL else "COMMIT")
        after = [attempt(c, path, READ) for path in paths]
        is_taken_back = before == [[0]] and after != [before, before]
        return f"{name}: version 2 gave {before}, and then {after}" if is_taken_back else ""

    faults = [*filter(None, pool.map(fault, CASES))]

finish(not faults, "\n".join(faults) or "no version that was shown was taken back")
