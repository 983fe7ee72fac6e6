"""libSQL's embedded replicas, whose pages come from the copies that lake nodes keep."""

from __future__ import annotations

import re
from dataclasses import dataclass

import model
import users
from harness import Json
from node_process import NodeProcess
from world import NO_REPLY, STEADY, Client, Database, is_ok, micros, poll

FILES = 5  # on one host


@dataclass
class File:
    db: Database
    version: int | None
    name: str
    node: str = ""  # the one that its open client talks to
    is_sound: bool = False  # whether its last sync succeeded
    has_synced: bool = False


class Host:
    """One process. It is killed when a sync takes too long, and its files are then opened again."""

    def __init__(self, c: Client) -> None:
        self.c, self.node = c, NodeProcess(c.world, "replicas")
        self.folder = c.world.cluster.folder / f"replicas-{c.id}"
        self.folder.mkdir()
        # Two files last for the whole run, and so through every disaster.
        self.files = [self.new_file(it, None) for it in c.random.sample(c.world.live()[:STEADY], 2)]

    def new_file(self, db: Database, version: int | None) -> File:
        return File(db, version, f"replica-{next(self.c.world.ids)}")

    def close(self, file: File) -> None:
        self.node.ask("close", {"file": str(self.folder / file.name)}, 5)
        file.node = ""

    def sync(self, file: File, seconds: float, write: str = "", wid: int = 0) -> Json:
        c, db = self.c, file.db
        if self.node.is_killed:
            self.node = NodeProcess(c.world, "replicas")
            self.node.ask("close", {"file": ""}, 30)  # This waits for the process to start.
        file.node = file.node or c.any_node()
        url = f"{c.world.nodes[file.node]['url'].rstrip('/')}/db/{db.name}/"
        url += f"schema/{file.version}/" if file.version else ""
        order = {"file": str(self.folder / file.name), "url": url, "token": db.token}
        line: Json = {"t0": micros(), "db": db.id, "version": file.version, "at": None}
        line |= {"file": file.name, "node": file.node, "via": "replica", "wid": wid}
        if answer := self.node.ask("sync", order | {"write": write}, seconds):
            line |= answer | outcome(answer) | cause_of(answer)
        else:
            self.node.kill()
            line |= {"status": NO_REPLY, "message": "killed"}
            for it in self.files:
                it.node = ""
        file.is_sound = is_ok(line)
        if file.node and (not file.is_sound or c.random.random() < 0.1):
            self.close(file)
        file.has_synced |= file.is_sound
        if not file.has_synced:  # libSQL may be unable to open what a failed first sync has left.
            file.name = f"replica-{next(c.world.ids)}"
        return c.world.note("replica", line, t1=micros())

    def write(self, file: File) -> None:
        """The file must then have the write, since a write ends with a sync."""
        world, wid = self.c.world, next(self.c.world.ids)
        world.may_write.wait()
        op = ["put", "marks", wid % 3, {"w": wid, "secret": file.db.secret}]
        world.note("intent", wid=wid, db=file.db.id, version=file.version, ops=[op], doomed=False)
        line = self.sync(file, 12, model.statement(world.plans[1], op), wid)
        if cause_of(line):  # The sync's line is judged by the cause, and the write by its own code.
            line |= outcome(line)
        world.note("write", line | {"op": "write", "tables": None})

    def turn(self) -> None:
        c, world = self.c, self.c.world
        if len(self.files) < FILES:
            self.files.append(self.new_file(c.any_database(0.5), users.some_version(c)))
        file = c.random.choice(self.files)
        if file.is_sound and c.random.random() < 0.15:
            self.write(file)
        else:
            self.sync(file, c.random.choice([0.02, 1] + [10] * 40))
        is_over = file.db.is_gone or file.version not in [None, *world.versions]
        if file in self.files[2:] and c.random.random() < (0.5 if is_over else 0.02):
            self.close(file)
            self.files.remove(file)


def outcome(answer: Json) -> Json:
    """libSQL gives an edge's error as text, with its JSON inside.

    A failure of `GET /info` replaces its `current_generation`, and libSQL quotes it.
    """
    if "message" not in answer:
        return {"status": 200}
    code = re.search(r'(?:code\\*": ?|invalid type: string )\\*"([A-Z_]+)', answer["message"])
    return {"status": 400, "code": code[1]} if code else {"status": NO_REPLY}


def cause_of(answer: Json) -> Json:
    """A failed download has the code OUTCOME_UNKNOWN, and a lasting cause's in its message."""
    cause = re.search(r"could not be synced \(([A-Z_]+): ", answer.get("message", ""))
    return {"code": cause[1]} if cause else {}


def can_reach(c: Client, file: File) -> bool:
    """A database whose upgrade has failed rightly refuses later versions. This mends such a one."""
    db = file.db
    if users.read(c, db, file.version).get("code") != "CONFLICT":
        return True
    columns, *rows = users.read(c, db, None)["tables"].get("marks", [[]])
    marks = [dict(zip(columns, row, strict=True)) for row in rows]
    if not any(it["id"] == 0 and it["w"] % 6 == 0 for it in marks):
        return True  # No upgrade should have failed here, so the replica must catch up.
    wid = next(it for it in c.world.ids if it % 6 == 3)  # See "fail" in `model.change`.
    op = ["put", "marks", 0, {"w": wid, "secret": db.secret}]
    c.world.note("intent", wid=wid, db=db.id, version=None, ops=[op], doomed=False)
    line, _ = c.sql(db, "", [model.statement(c.world.plans[1], op)])
    c.world.note("write", line, wid=wid, db=db.id, version=None)
    return False


def use(c: Client) -> None:
    host = Host(c)
    while not c.world.stop.wait(c.random.choice([0, 0.05, 0.3])):
        host.turn()
    c.world.is_mended.wait(200)
    for file in host.files:
        if not file.db.is_gone and file.version in [None, *c.world.versions]:
            poll(lambda: can_reach(c, file), 20, 0.5)
            # After a reseed, a file makes a request for each of up to 2,000 skipped generations.
            poll(lambda: is_ok(host.sync(file, 90)), 20, 0.5)
            c.world.note("caught-up", db=file.db.id, file=file.name, is_done=file.is_sound)
    host.node.kill()
