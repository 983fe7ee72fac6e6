"""The Node package takes half a reply for the whole, so a committed write fails with a SyntaxError."""

# CL1, CL2 and E1: the package sends a request again after a lost reply, and only `OUTCOME_UNKNOWN`
# may hide a write. `#read` in clients/node/src/http2.js takes a stream that has ended with no
# `rstCode` as whole, and never compares `content-length`. But once Node has had a GOAWAY, it takes a
# reset of the connection for a plain end (`socketOnError` in lib/internal/http2/core.js), and ends its
# open streams in just that way. Here an edge is told to stop, and a few seconds later it is killed and
# its connection is reset. It needs `node`, and the packages of tests/clients. The control has the same
# reset and kill, with no notice.

import shutil
import signal
import subprocess
import sys
import time

from harness import CHECKOUT, SKIPPED, cluster, finish, until
from nodes import find, kill, send_signal, start
from paced_link_kit import NarrowLink

APP = """
import { createClient } from "@libsql/client/http";
import { createFetch } from "../../clients/node/src/index.js";
const db = createClient({ url: `${process.argv[1]}/db/acme/`, fetch: createFetch() });
await db.batch(["INSERT INTO jobs VALUES (1)", "SELECT * FROM photos"], "write").then(
  () => console.log("ok"),
  (error) => console.log(`${error.code ?? error.name}: ${error.message}`),
);
process.exit(0);
"""

clients = CHECKOUT / "tests/clients"
if not (shutil.which("node") and (clients / "node_modules").is_dir()):
    print("skipped: this needs node, and a checkout with the packages of tests/clients")
    sys.exit(SKIPPED)

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id)")
    c.rows("acme", "CREATE TABLE photos(body)")
    for _ in range(26):
        c.rows("acme", "INSERT INTO photos VALUES (hex(zeroblob(500000)))")
    edge = next(it for it in find(c, "edge") if it["url"].rstrip("/") != c.url)
    link = NarrowLink(edge["url"], 2_000_000)
    words = ["node", "--input-type=module", "--eval", APP, link.url]
    app = subprocess.Popen(words, cwd=clients, stdout=subprocess.PIPE, text=True)
    assert until(lambda: link.delivered > 100_000, 30)
    time.sleep(6)  # A first try at an unknown URL gets only 5 s. The reply takes 13.
    if "--control" not in sys.argv:
        send_signal([edge], signal.SIGTERM)
    time.sleep(6)
    link.reset()
    kill([edge])
    start(c, [edge])
    said = app.communicate(timeout=80)[0].strip()
    rows = c.rows("acme", "SELECT id FROM jobs")
    finish(
        rows == [[1]] and (said == "ok" or "OUTCOME_UNKNOWN" in said),
        f"expected success or OUTCOME_UNKNOWN, got {said!r}; the table has {rows}",
    )
