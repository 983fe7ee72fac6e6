"""An app server, which reaches all its databases through one instance of `@tidewater/fetch`.

It uses the app's databases beside all the other actors. It also keeps the ledgers busy.
"""

from __future__ import annotations

import shutil

import model
import users
from harness import CHECKOUT, Json
from node_process import NodeProcess
from world import NO_REPLY, REGIONS, Client, Database, World, micros

PATIENCE = 80  # seconds, which is longer than the package's repeats and any one request


class AppServer:
    def __init__(self, world: World) -> None:
        edges = [world.nodes[it]["url"].rstrip("/") for it in world.named(REGIONS[0])]
        # The package's own client imports `@libsql/client`, so it needs that beside it.
        package = world.cluster.folder / "package"
        shutil.copytree(world.options.package, package, ignore=lambda *_: ["node_modules"])
        (package / "node_modules").symlink_to(CHECKOUT / "tests/clients/node_modules")
        self.node = NodeProcess(world, "app_server", str(package), *edges)

    def run(self, c: Client, db: Database, version: int | None, order: Json) -> Json:
        path = f"{db.name}/" + (f"schema/{version}/" if version else "")
        order = order | {"path": path, "token": db.token, "choice": c.random.randrange(2)}
        line = {"t0": micros(), "db": db.id, "version": version, "way": order["way"]}
        if not (answer := self.node.ask("run", order, PATIENCE)):
            return line | {"t1": micros(), "status": NO_REPLY, "via": "", "hangs": True}
        return answer | line | {"t1": micros(), "status": 400 if "code" in answer else 200}

    def write_by_package(self, c: Client) -> None:
        db, way = c.any_database(), c.random.choice(["batch"] * 4 + ["script", "transaction"])
        endings = ["COMMIT"] * 15 + [users.FAILURE] + ["ROLLBACK"] * (way != "batch")
        wid, version, sql = users.intend(c, db, ending := c.random.choice(endings))
        sql += [ending] * (ending == users.FAILURE)
        order = {"statements": sql, "mode": "write", "rolls_back": ending == "ROLLBACK"}
        order["way"] = "execute" if len(sql) == 1 and ending == "COMMIT" else way
        c.world.note("write", self.run(c, db, version, order), wid=wid, tables=None)

    def read_by_package(self, c: Client) -> None:
        db, version = c.any_database(0.5), users.some_version(c)
        tables = c.world.plans.get(version or 0, {"tables": {}})["tables"]
        names = sorted({"stamp", *model.FIXED, *(it["name"] for it in tables.values())})
        order = {"statements": [f"SELECT * FROM {it}" for it in names], "mode": "read"}
        order["way"] = c.random.choice(["batch"] * 4 + ["transaction"])
        line = self.run(c, db, version, order)
        line["tables"] = dict(zip(names, line.get("tables", []), strict=False))
        c.world.note("read", line, at=None, tried=names)
