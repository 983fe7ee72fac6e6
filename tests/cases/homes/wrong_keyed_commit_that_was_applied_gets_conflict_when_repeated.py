"""A COMMIT that was applied gets CONFLICT when the serverless driver repeats it under its key.

The driver sends `COMMIT` with an `Idempotency-Key`, and the connection breaks before the reply. The
app sends it again under the same key, as the manual says. It gets `CONFLICT`, which means that it was
not applied, so it runs the transaction again and the payment is made twice.

Promises: K1 (a repeat under a key gets the first reply), T6 (a repeated `COMMIT` gets `CONFLICT` only
if it was not applied), and the changelog: "A repeated `COMMIT` is never told that a committed
transaction failed."

Cause: the driver drops its baton, so its stream counts as lost. `Standing::request` in
crates/hrana/src/standing.rs then withholds its commands, but `Call::answer` in
crates/gateway/src/database/http.rs still puts the key on the empty request. `Side::recall` in
crates/engine/src/side.rs finds another digest, and refuses that before `why_ended` is asked.

With --control, the `COMMIT` has no key.
"""

import json
import shutil
import subprocess
import sys

from harness import CHECKOUT, SKIPPED, cluster, finish

CLIENTS = CHECKOUT / "tests/clients"
APP = """
import { connect } from "@tursodatabase/serverless";

const [url, options] = [process.argv[1], JSON.parse(process.argv[2])];
const send = globalThis.fetch;
let losesReply = false;
globalThis.fetch = async (...request) => {
  const reply = await send(...request);
  if (!losesReply) return reply;
  losesReply = false;
  throw new TypeError("fetch failed");
};

const db = connect({ url });
const pay = async () => {
  await db.exec("BEGIN");
  await db.exec("INSERT INTO payments VALUES (100)");
};
await pay();
losesReply = true;
await db.exec("COMMIT", options).catch(() => {});
const error = await db.exec("COMMIT", options).catch((error) => error);
console.log(error ? `${error.code}: ${error.message}` : "success");
if (error && (error.code === "CONFLICT" || error.message.includes("status: 409"))) {
  await pay();
  await db.exec("COMMIT");
}
"""

if not shutil.which("node") or not (CLIENTS / "node_modules/@tursodatabase/serverless").exists():
    print("this needs node, and the packages of tests/clients")
    sys.exit(SKIPPED)

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE payments (cents INTEGER)")
    headers = {} if "--control" in sys.argv else {"Idempotency-Key": "payment-17"}
    arguments = [f"{c.url}/db/acme/", json.dumps({"requestHeaders": headers})]
    told = subprocess.check_output(
        ["node", "--input-type=module", "-e", APP, *arguments], cwd=CLIENTS, text=True, timeout=60
    )
    payments = c.rows("acme", "SELECT cents FROM payments")

finish(payments == [[100]], f"the payments are {payments}, and the repeat got {told.strip()}")
