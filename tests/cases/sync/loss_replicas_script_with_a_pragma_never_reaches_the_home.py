"""A libSQL replica's script that has PRAGMA journal_mode or ANALYZE writes only its file, and sync() succeeds.

Y3: with `syncUrl`, writes go to the home. docs/sql.md says that both statements are accepted and do nothing.

Cause: the client runs a whole script locally if its parser doesn't class one of the statements. It then
asks for the same frame as before, so `Generations::next` says that it lacks nothing. After the home's next
write, every sync fails with WalConflict. A lone ANALYZE or VACUUM stops sync in that way too. The server
may only be able to hand out a file that refuses local writes. The manual gives no warning.

With --control, the script has only its INSERT.
"""

import json
import subprocess
import sys

from harness import SKIPPED, cluster, finish
from live_kit import CLIENTS, CONTROL, LIBSQL_JS, verdict

PROGRAM = """
import { createClient } from "@libsql/client";
const [path, syncUrl, script] = process.argv.slice(1);
const db = createClient({ url: `file:${path}`, syncUrl });
await db.sync();
console.log(JSON.stringify(await db.executeMultiple(script).then(() => db.sync()).then(() => "", String)));
"""
INSERT = "INSERT INTO jobs VALUES (1, 'open');"
SCRIPTS = [INSERT] if CONTROL else [f"PRAGMA journal_mode = WAL; {INSERT}", f"{INSERT} ANALYZE;"]

if not (CLIENTS / "node_modules" / LIBSQL_JS).exists():
    print("run `tests/clients/install js`")
    sys.exit(SKIPPED)

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state)")
    verdicts: list[tuple[bool, str]] = []
    for number, script in enumerate(SCRIPTS):
        c.create(db := f"acme-{number}", "field")
        words = ["node", "--input-type=module", "-e", PROGRAM, str(c.folder.parent / db)]
        told = subprocess.check_output([*words, f"{c.url}/db/{db}/schema/1/", script], cwd=CLIENTS)
        refusal = json.loads(told.splitlines()[-1])
        verdicts.append(verdict(refusal, c.rows(db, "SELECT * FROM jobs"), [[1, "open"]]))
    finish(all(it[0] for it in verdicts), "; ".join(it[1] for it in verdicts))
