"""With the serverless driver, an edge whose clock is a minute fast commits the rest of a transaction that was rolled back.

This breaks T1 and T2, that no part of a lost transaction commits, and the guarantee that a wrong clock is corrected.
One request of a `transactionAsync` gets a 502 from a balancer. The connection's URL then marks the transaction
as forgotten (crates/hrana/src/mark.rs), and no clock may end that mark.
With `--control` all clocks are right. With `--slowly` all clocks
are right too, and the program pauses for 62 s among its statements, which has the same effect.
"""

import json
import subprocess
import sys

from harness import CHECKOUT, SKIPPED, cluster, finish
from nodes import find
from record_kit import wrong_clock

PROGRAM = """
import http from "node:http";
import { connect } from "@tursodatabase/serverless";
const [edges, pause] = JSON.parse(process.argv[1]);
let turn = 0;
// A round-robin balancer, which fails one request.
const balancer = http.createServer(async (request, reply) => {
  const body = Buffer.concat(await Array.fromAsync?.(request) ?? await (async () => { const all = []; for await (const it of request) all.push(it); return all; })());
  if (body.includes("line 1")) return reply.writeHead(502).end("Bad Gateway");
  const headers = { ...request.headers, "x-forwarded-host": request.headers.host, "x-forwarded-proto": "http" };
  http.request(edges[turn++ % edges.length] + request.url, { method: "POST", headers }, (got) => got.pipe(reply.writeHead(got.statusCode, got.headers))).end(body);
});
await new Promise((done) => balancer.listen(0, "127.0.0.1", done));
const db = connect({ url: `http://127.0.0.1:${balancer.address().port}/db/acme` });
let outcome = "committed";
await db.transactionAsync(async (tx) => {
  await tx.run("INSERT INTO entries VALUES ('order')");
  const lines = (numbers) => Promise.allSettled(numbers.map((n) => tx.run(`INSERT INTO entries VALUES ('line ${n}')`)));
  const results = await lines([1, 2, 3]);
  await new Promise((done) => setTimeout(done, pause));
  results.push(...(await lines([4, 5, 6, 7, 8, 9])));
  const failed = results.find((it) => it.reason);
  if (failed) throw failed.reason;
})().catch((error) => (outcome = `failed with "${error.message}"`));
console.log(outcome);
process.exit(0);
"""
clients = CHECKOUT / "tests/clients"
if not (clients / "node_modules/@tursodatabase/serverless").exists():
    print("run tests/clients/install js")
    sys.exit(SKIPPED)
with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE entries(what)")
    edges = find(c, "edge")
    with wrong_clock(c, edges[1], 0 if {"--control", "--slowly"} & set(sys.argv) else 90):
        c.rows("acme", "SELECT 1")
        given = [[it["url"].rstrip("/") for it in edges], 62_000 * ("--slowly" in sys.argv)]
        words = ["node", "--input-type=module", "-e", PROGRAM, json.dumps(given)]
        said = subprocess.run(
            words, cwd=clients, capture_output=True, text=True, check=True
        ).stdout.strip()
        assert "502" in said, said
        rows = [it[0] for it in c.rows("acme", "SELECT what FROM entries")]
        finish(not rows, f"the transaction {said}, and the database has {rows}")
