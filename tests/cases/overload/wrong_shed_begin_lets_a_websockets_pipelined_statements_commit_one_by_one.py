"""An overloaded home sheds a WebSocket's BEGIN, and the statements sent behind it then commit one by one.

The client pipelines BEGIN, two INSERTs and COMMIT or ROLLBACK on one stream, as Hrana allows. BEGIN gets UNAVAILABLE
after 100 ms, and each INSERT is then run or shed by itself. So half of a transaction is stored, or all of one that ends
in ROLLBACK. apps.md: if "one of its requests fails as a whole", all later statements fail and "no part of such a
transaction is committed". A stream counted as lost only if it already named a transaction.
The control has a flood too small to overload. Needs node.
"""

import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from edge_kit import numbers
from harness import cluster, finish
from nodes import leader
from requests_kit import WebSocket

SECONDS = 20
FLOOD = """const [url, sql, seconds, count] = process.argv.slice(1);
const links = [0, 1, 2, 3].map(() => require('http2').connect(url));
const body = JSON.stringify({requests: [{type: 'execute', stmt: {sql}}, {type: 'close'}]});
function send(link) {
  const s = link.request({':method': 'POST', ':path': '/db/acme/v2/pipeline'});
  s.on('response', h => setTimeout(send, h[':status'] == 200 ? 0 : 400, link)).on('error', () => {}).resume().end(body);
}
for (let i = 0; i < count; i++) send(links[i % 4]);
setTimeout(process.exit, seconds * 1000);"""


def transact(client: int) -> dict[str, list[str]]:
    socket, told = WebSocket(url, "acme"), {}
    while time.monotonic() < end:
        key = f"{client}-{len(told)}"
        inserts = [f"INSERT INTO moves VALUES ('{key}', {n})" for n in (-5, 5)]
        for n, sql in enumerate(["BEGIN", *inserts, "ROLLBACK" if client % 2 else "COMMIT"]):
            request = {"type": "execute", "stream_id": 1, "stmt": {"sql": sql}}
            socket.write({"type": "request", "request_id": n, "request": request})
        told[key] = [socket.read().get("error", {}).get("code", "ok") for _ in range(4)]
        time.sleep(0.2)
    return told


with cluster("--lakes", 1) as c, ThreadPoolExecutor(6) as pool:
    c.create("acme")
    c.rows("acme", "CREATE TABLE moves(key, amount)")
    c.rows("acme", "CREATE TABLE flood(n)")
    url, end = leader(c, "acme")["url"].rstrip("/"), time.monotonic() + SECONDS
    sql, count = (
        f"INSERT INTO flood SELECT count(*) FROM {numbers(1500)}",
        8 if "--control" in sys.argv else 3000,
    )
    with subprocess.Popen(["node", "-e", FLOOD, url, sql, str(SECONDS), str(count)]):
        told = {key: codes for part in pool.map(transact, range(6)) for key, codes in part.items()}
    stored = Counter(row[0] for row in c.rows("acme", "SELECT key FROM moves"))
halves = [told[key] for key, n in stored.items() if n == 1]
undone = [told[key] for key in stored if int(key[0]) % 2]
finish(
    not halves and not undone,
    f"of {len(told)} transactions, {len(halves)} are half stored {halves[:1]}, and "
    f"{len(undone)} that ended in ROLLBACK left rows {undone[:1]}",
)
