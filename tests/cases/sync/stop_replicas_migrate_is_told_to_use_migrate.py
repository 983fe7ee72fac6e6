"""With syncUrl, migrate() of @libsql/client is always refused, by an error that says to use migrate().

Y3, T5 and E2: a replica writes to the home, and docs/apps.md says that `migrate` works. Drizzle's migrator calls it.

Cause: a replica's `migrate` sends `PRAGMA foreign_keys = off` in a request that closes its session, and then
its transaction. The home refuses such a lone pragma, whatever the migration has. It can't simply be
ignored, or a table's rebuild would delete its children.

With --control, the client has no local file.
"""

import subprocess
import sys

from harness import SKIPPED, cluster, finish
from live_kit import CLIENTS, CONTROL, LIBSQL_JS

PROGRAM = """
import { createClient } from "@libsql/client";
const [url, path] = process.argv.slice(1);
const db = createClient(path ? { url: `file:${path}`, syncUrl: url } : { url });
if (path) await db.sync();
console.log(await db.migrate(["CREATE TABLE jobs(id INTEGER PRIMARY KEY)"]).then(() => "success", String));
"""

if not (CLIENTS / "node_modules" / LIBSQL_JS).exists():
    print("run `tests/clients/install js`")
    sys.exit(SKIPPED)

with cluster() as c:
    c.create("acme")
    words = ["node", "--input-type=module", "-e", PROGRAM, f"{c.url}/db/acme/"]
    words += [] if CONTROL else [str(c.folder.parent / "local.db")]
    told = subprocess.check_output(words, cwd=CLIENTS, text=True).strip()
    finish(c.rows("acme", "SELECT name FROM sqlite_schema") == [["jobs"]], f"migrate() got: {told}")
