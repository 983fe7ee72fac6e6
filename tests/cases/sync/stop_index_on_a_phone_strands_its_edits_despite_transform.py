"""Once a phone makes an index on an app's table, its pushes fail for good, and `transform` can't skip it.

Y1 and docs/live.md: a refused push fails until its cause is mended at the home, or `transform` skips that change.

Cause: the home refuses the pushed CREATE INDEX, as the table is the app's, and `Push::rewrite` lets that fail
the whole push. With a `transform`, the client panics at the DDL and aborts its process. The server could
leave out an index that isn't unique.

With --control, the refused change is a row, which `transform` then skips.
"""

import subprocess
import sys

from harness import SKIPPED, cluster, finish
from live_kit import CLIENTS, CONTROL, TURSO_JS

SCHEMA = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY, state);
CREATE TABLE notes(id INTEGER PRIMARY KEY, job REFERENCES jobs);
INSERT INTO jobs VALUES (1, 'open');
"""
REFUSED = "INSERT INTO notes VALUES (1, 99)" if CONTROL else "CREATE INDEX by_state ON jobs(state)"
PROGRAM = """
import { connect } from "@tursodatabase/sync";
const [path, url, refused] = process.argv.slice(1);
const transform = (it) => (it.tableName === "jobs" && it.changeType === "update" ? null : { operation: "skip" });
const db = await connect(refused ? { path, url } : { path, url, transform });
if (refused) await db.exec(`${refused}; UPDATE jobs SET state = 'done'`);
console.log(await db.push().then(() => "success", String));
"""

if not (CLIENTS / "node_modules" / TURSO_JS).exists():
    print("run `tests/clients/install js`")
    sys.exit(SKIPPED)

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    words = ["node", "--input-type=module", "-e", PROGRAM, str(c.folder.parent / "local.db")]
    words.append(f"{c.url}/db/acme/schema/1/")
    runs = [
        subprocess.run([*words, sql], cwd=CLIENTS, capture_output=True, text=True, check=False)
        for sql in (REFUSED, "")
    ]
    first, second = (it.stdout.strip() or f"exit status {it.returncode}" for it in runs)
    got = c.rows("acme", "SELECT state FROM jobs")
    finish(got == [["done"]], f"the home has {got}. With transform: {second}. Before that: {first}")
