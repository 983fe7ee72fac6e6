"""`drizzle-kit push` that rebuilds a table and adds a column succeeds, and gives every row the column's name as its value."""

# apps.md: "For drizzle-kit, dialect: turso. migrate and push work on one database". Its copy selects the new column from the old
# table, in double quotes. libSQL, for which that dialect is written, has no double-quoted strings, so it refuses the copy and changes
# nothing. A home takes "urgent" for a string. schema/src/publish/rows.rs guards published migrations against just this, but nothing
# guards a client's. A refusal passes. The control leaves the key alone, so nothing is rebuilt.

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import CHECKOUT, SKIPPED, cluster, finish

MODULES = CHECKOUT / "tests/clients/node_modules"
CONFIG = """export default {
  dialect: "turso", schema: "./schema.js", dbCredentials: { url: process.env.DB, authToken: "x" },
};"""


def push(url: str, columns: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "node_modules").symlink_to(MODULES)
        Path(folder, "drizzle.config.js").write_text(CONFIG)
        Path(folder, "schema.js").write_text(
            'import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";\n'
            f'export const jobs = sqliteTable("jobs", {{ {columns} }});'
        )
        words = [str(MODULES / ".bin/drizzle-kit"), "push"]
        subprocess.run(words, cwd=folder, env=os.environ | {"DB": url}, timeout=60, check=False)


if not MODULES.exists():
    sys.exit(SKIPPED)
with cluster("--lakes", 1) as c:
    c.create("acme")
    push(f"{c.url}/db/acme/", "id: integer().primaryKey(), title: text()")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'Fix pump')")
    key = "" if "--control" in sys.argv else "{ autoIncrement: true }"
    push(
        f"{c.url}/db/acme/",
        f"id: integer().primaryKey({key}), title: text(), urgent: integer().default(1)",
    )
    rows = c.rows("acme", "SELECT * FROM jobs")
    finish(rows in ([[1, "Fix pump"]], [[1, "Fix pump", 1]]), f"the rows are {rows}")
