"""A phone that pushes 40,000 rows in batches while it has a long poll open can never push again.

Promise: Y1, and docs/live.md, which recommends `longPollTimeoutMs` and lists no such limit.
Cause: the poll returns at the push's first batch, and the client replays the later batches on its pages.
`Applied::add` in crates/sync/src/replayed.rs forgets a batch once 32,768 changes follow it, so `replayed_in`
refuses every later push. Further pulls and opening the file again don't help.
With --control, the pull comes after the push.
"""

import json
import subprocess

from harness import cluster, finish
from live_kit import CLIENTS, CONTROL

PHONE = """
import { connect } from "@tursodatabase/sync";
const [path, url, mode] = process.argv.slice(1);
const db = await connect({ path, url, longPollTimeoutMs: 5000, pushOperationsThreshold: 500 });
if (mode !== "again") {
  for (let batch = 0; batch < 400; batch++) {
    const rows = Array.from({ length: 100 }, (_, row) => `('${batch}-${row}')`);
    await db.exec(`INSERT INTO readings VALUES ${rows}`);
  }
  const poll = mode === "poll" ? db.pull() : undefined;
  await db.push();
  await (poll ?? db.pull());
} else {
  await db.pull();
}
await db.exec(`INSERT INTO readings VALUES ('later-${crypto.randomUUID()}')`);
console.log(JSON.stringify(await db.push().then(() => "", String)));
await db.close();
"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE readings(id TEXT PRIMARY KEY)")
    c.create("acme", "field")

    def push(mode: str) -> str:
        words = [str(c.folder.parent / "local.db"), f"{c.url}/db/acme/schema/1/", mode]
        line = ["node", "--input-type=module", "-e", PHONE, *words]
        return str(json.loads(subprocess.check_output(line, cwd=CLIENTS, timeout=120)))

    errors = [push("plain" if CONTROL else "poll")]
    for number in range(2):
        c.rows("acme", f"INSERT INTO readings VALUES ('office-{number}')")
        errors.append(push("again"))
    [[count]] = c.rows("acme", "SELECT count(*) FROM readings WHERE id LIKE 'later-%'")
    told = [error[:260] for error in errors]
    finish(
        count == 3 and not any(errors), f"{count} of 3 later rows arrived, with the errors {told}"
    )
