"""Bodies that wait their turn on a busy HTTP/2 connection get BAD_REQUEST, which no client sends again."""

# Node sends all HEADERS first and then the bodies in turn, as RFC 9113 allows. So the last body has
# no byte for 15 s, though its connection never pauses.

from harness import cluster, finish
from uploads_kit import node

SCRIPT = """
import http2 from "node:http2";
const session = http2.connect(root, { maxSessionMemory: 4096 });
await once(session, "remoteSettings");
const stmt = { sql: "INSERT INTO notes VALUES (?)", args: [{ type: "text", value: "x".repeat(15_000) }] };
const codes = {};
const write = async () => {
  const stream = session.request({ ":method": "POST", ":path": "/db/acme/v1/execute" });
  stream.end(JSON.stringify({ stmt }));
  const { code = "ok", message = "" } = JSON.parse(Buffer.concat(await stream.toArray()));
  const name = `${code} ${message}`.trim();
  codes[name] = (codes[name] ?? 0) + 1;
};
await Promise.all(Array.from({ length: 1000 }, write));
console.log(JSON.stringify(codes));
"""

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE notes(body)")
    codes = node(SCRIPT, url=c.url)
    finish(codes == {"ok": 1000}, f"expected 1,000 writes of 15 KB to succeed, got {codes}")
