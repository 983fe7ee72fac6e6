"""A folder of drizzle-kit migrations that 0.4.0 applied rightly now fails on every new, empty database.

One generated migration rebuilds a table and adds a column. On a new tenant's database the table is empty, so the copy stores
nothing and the result is right. Promise: apps.md, "`migrate` and `push` work on one database". Only `push` is said to fail, and
CHANGELOG.md doesn't warn of it. Cause: `refuse_name_as_text` in crates/engine/src/runner/copies.rs refuses by the text alone,
whether or not there is a row to spoil. The control leaves the key alone, so nothing is rebuilt.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import CHECKOUT, cluster, finish

MODULES = CHECKOUT / "tests/clients/node_modules"
CONFIG = """export default {
  dialect: "turso", schema: "./schema.js", dbCredentials: { url: process.env.DB, authToken: "x" },
};"""
KEY = "" if "--control" in sys.argv else "{ autoIncrement: true }"

with cluster("--lakes", 1) as c, tempfile.TemporaryDirectory() as folder:

    def kit(verb: str) -> int:
        words, env = (
            [str(MODULES / ".bin/drizzle-kit"), verb],
            os.environ | {"DB": f"{c.url}/db/acme/"},
        )
        return subprocess.run(
            words, cwd=folder, env=env, timeout=60, capture_output=True
        ).returncode

    Path(folder, "node_modules").symlink_to(MODULES)
    Path(folder, "drizzle.config.js").write_text(CONFIG)
    for columns in (
        "id: integer().primaryKey()",
        f"id: integer().primaryKey({KEY}), urgent: integer()",
    ):
        Path(folder, "schema.js").write_text(
            'import { integer, sqliteTable } from "drizzle-orm/sqlite-core";\n'
            f'export const jobs = sqliteTable("jobs", {{ {columns} }});'
        )
        assert kit("generate") == 0
    c.create("acme")
    c.rows("acme", "SELECT 1")
    code = kit("migrate")
    names = c.rows("acme", "SELECT name FROM pragma_table_info('jobs')")
    finish(
        names == [["id"], ["urgent"]],
        f"migrate exited with {code}, and jobs has the columns {names}",
    )
