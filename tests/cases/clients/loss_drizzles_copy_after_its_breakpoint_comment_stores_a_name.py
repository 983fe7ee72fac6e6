"""drizzle-kit's copy stores a column's name in every row, if its migration file is split at semicolons.

Each statement then starts with the tool's own `--> statement-breakpoint`.
Promise: apps.md, "drizzle-kit fails if it rebuilds a table that has rows and adds a column to it at once".
So crates/engine/src/runner/copies.rs must go by tokens. The copy is also tried with other white space.
With --control, the file is split at the breakpoints.
"""

import sys

from harness import Failure, Rows, cluster, finish

BREAK: str = "--> statement-breakpoint"
FILE: str = f"""CREATE TABLE `__new_jobs` (`id` integer PRIMARY KEY NOT NULL, `urgent` integer);{BREAK}
INSERT INTO `__new_jobs`("id", "urgent") SELECT "id", "urgent" FROM `jobs`;{BREAK}
DROP TABLE `jobs`;{BREAK}
ALTER TABLE `__new_jobs` RENAME TO `jobs`"""

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE `jobs` (`id` integer PRIMARY KEY NOT NULL)")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    create, copy, *_ = FILE.split(BREAK if "--control" in sys.argv else ";")
    c.rows("acme", create)
    for sql in (copy, f"\ufeff/* a */ {copy}", copy.replace(" SELECT ", "\n\tselect /* b */ ")):
        try:
            c.rows("acme", sql)
            break
        except Failure as failure:
            assert "no such column: urgent" in str(failure), failure
    rows: Rows = c.rows("acme", "SELECT * FROM __new_jobs")
    finish(not rows, f"the copied jobs are {rows}")
