"""The real sync clients of tests/clients, each in a process of its own."""

from __future__ import annotations

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from harness import CHECKOUT, SKIPPED, Cluster, Rows

CONTROL = "--control" in sys.argv
CLIENTS = CHECKOUT / "tests/clients"
TURSO_JS, TURSO_PYTHON = "@tursodatabase/sync", "pyturso"
LIBSQL_JS, LIBSQL_PYTHON = "@libsql/client", "libsql"

IN_NODE = """
import { createInterface } from "node:readline";
const [client, path, url] = process.argv.slice(1);
let db;
async function run(order) {
  if (client === "@libsql/client") {
    db ??= (await import(client)).createClient({ url: `file:${path}`, syncUrl: url });
    if (order === "pull") return db.sync();
    return order === "close" ? db.close() : (await db.execute(order)).rows.map((it) => Array.from(it));
  }
  db ??= await (await import(client)).connect({ path, url });
  if (["push", "pull", "checkpoint", "close"].includes(order)) return db[order]();
  return (await db.prepare(order)).raw(true).all();
}
for await (const line of createInterface(process.stdin)) {
  const reply = await run(JSON.parse(line)).then((rows) => ({ rows }), (it) => ({ error: String(it) }));
  console.log(JSON.stringify(reply));
}
"""

IN_PYTHON = """
import json, sys
client, path, url = sys.argv[1:]
db = None
def run(order):
    global db
    if db is None and client == "pyturso":
        import turso.sync
        db = turso.sync.connect(path, remote_url=url)
    elif db is None:
        import libsql
        db = libsql.connect(path, sync_url=url, auth_token="")
    if order in ("push", "pull", "checkpoint", "close"):
        return getattr(db, "sync" if (client, order) == ("libsql", "pull") else order)()
    rows = db.execute(order).fetchall()
    db.commit()
    return rows
for line in sys.stdin:
    try:
        reply = {"rows": run(json.loads(line))}
    except Exception as error:
        reply = {"error": str(error)}
    print(json.dumps(reply, default=repr), flush=True)
"""


class Refused(Exception):
    """The client told its app of an error."""


class Phone:
    """`path` is a database's name, perhaps with /schema/N. Its file is in the folder `name`."""

    def __init__(
        self, c: Cluster, client: str, path: str, name: str = "phone", url: str = ""
    ) -> None:
        python = CLIENTS / ".venv/bin/python"
        in_node = client.startswith("@")
        if not (CLIENTS / "node_modules" / client if in_node else python).exists():
            print("run `tests/clients/install js` and `tests/clients/install python`")
            sys.exit(SKIPPED)
        self.folder = c.folder.parent / name
        self.folder.mkdir(exist_ok=True)
        words: list[str | Path] = (
            ["node", "--input-type=module", "-e", IN_NODE] if in_node else [python, "-c", IN_PYTHON]
        )
        words += [client, self.folder / "local.db", f"{url or c.url}/db/{path}/"]
        self.process = subprocess.Popen(
            words, cwd=CLIENTS, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def sql(self, order: str) -> Any:
        assert self.process.stdin and self.process.stdout
        print(json.dumps(order), file=self.process.stdin, flush=True)
        reply = json.loads(self.process.stdout.readline())
        if "error" in reply:
            raise Refused(reply["error"])
        return reply.get("rows")

    def push(self) -> None:
        self.sql("push")

    def pull(self) -> None:
        self.sql("pull")

    def sync(self) -> None:
        self.push()
        self.pull()

    def refusal(self, *orders: str) -> str:
        """Runs statements, "push" and "pull" up to the first error, and gives that."""
        try:
            for order in orders:
                self.sql(order)
        except Refused as refused:
            return str(refused)
        return ""

    def close(self) -> None:
        self.sql("close")
        self.process.communicate()


def verdict(refusal: str, got: Rows, expected: Rows) -> tuple[bool, str]:
    """An app that is told of an error has lost nothing in silence."""
    if refusal:
        return not CONTROL, f"the app was told: {refusal}"
    return got == expected, f"every call succeeded, and gave {got} where {expected} is right"
