"""Databases that are only appended to, so that their last contents give the order of all calls.

They need no listener and no model, so `js/ledgers.js` can load them far more than the app's.
"""

from __future__ import annotations

import base64
import hashlib
from concurrent.futures import wait

from app_server import PATIENCE, AppServer
from harness import Json
from world import REGIONS, Client, Database, is_ok, micros, spell

APP = "books"
SCHEMA = "CREATE TABLE entries(n INTEGER PRIMARY KEY, w INTEGER NOT NULL, body)"


def digest(cell: Json) -> str:
    """Stands for a value and its storage class. `js/ledgers.js` has the same."""
    kind = cell["type"]
    if kind in ("text", "blob"):
        data = cell["value"].encode() if kind == "text" else base64.b64decode(cell["base64"] + "==")
        return f"{kind[0]}{hashlib.sha1(data).hexdigest()[:8]}"
    return "null" if kind == "null" else f"{'r' if kind == 'float' else 'i'}{cell['value']}"


class Ledgers:
    def __init__(self, c: Client, server: AppServer) -> None:
        self.server, self.all, cluster = server, [], c.world.cluster
        cluster.publish(APP, 1, SCHEMA)
        for number in range(c.world.options.ledgers):
            name, region = f"ledger{number}", REGIONS[number % len(REGIONS)]
            made = cluster.manage("PUT", f"databases/{name}", {"region": region, "app": APP})
            token = cluster.manage("POST", "tokens", {"db": name})["token"]
            self.all.append(Database(name, made["id"], token, "", 1, made["lsn"], False))

    def use(self, c: Client) -> None:
        options = c.world.options
        order = {"callers": options.callers, "rate": options.ledger_rate, "seed": options.seed}
        order["ledgers"] = [{"name": it.name, "token": it.token} for it in self.all]
        end = self.server.node.order("ledgers", order)
        c.world.stop.wait()
        self.server.node.order("stop", {})
        c.world.note("ledgers-stopped", hangs=not wait([end], PATIENCE).done)

    def surge(self, c: Client) -> None:
        """Loads the ledgers that began in one region."""
        some = self.all[c.random.randrange(len(REGIONS)) :: len(REGIONS)]
        order = {"ledgers": [{"name": it.name, "token": it.token} for it in some], "seconds": 4}
        line = {"t0": micros()}
        counts = self.server.node.ask("surge", order, PATIENCE)
        c.world.note("surge", line | (counts or {"hangs": True}))

    def move_ledger(self, c: Client) -> None:
        name = self.all[int(c.random.random() ** 3 * len(self.all))].name
        body = {"region": c.random.choice(REGIONS)}
        c.call("ledger-move", "POST", f"databases/{name}/move", body, ledger=name)

    def settle(self, c: Client) -> None:
        """With nobody writing, reads each ledger at its home and in the lake, with no package."""
        for db in self.all:
            c.world.note("ledger", c.repeat(lambda: read_home(c, db)), ledger=db.name)
        at = spell(["time", micros()])
        for db in self.all:
            body = {"app": APP, "at": at, "sql": f"SELECT n, w FROM entries WHERE _db_id = {db.id}"}
            c.insist("ledger-lake", "POST", "lake/query", body, ledger=db.name)


def read_home(c: Client, db: Database) -> Json:
    line, results = c.sql(db, "", ["SELECT n, w, body FROM entries ORDER BY n"])
    rows = results[0]["rows"] if is_ok(line) and results[0] else []
    return line | {"rows": [[int(n["value"]), int(w["value"]), digest(it)] for n, w, it in rows]}
