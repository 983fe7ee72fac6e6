"""An app team that ships from a folder of migrations, with the command line."""

from __future__ import annotations

import json
from collections.abc import Callable

from harness import Cluster, Failure, Json, Rows, finish, until

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT NOT NULL, price INTEGER);"


def expect(what: str, got: object, wanted: object) -> None:
    if got != wanted:
        finish(False, f"{what}: expected {wanted}, got {got}")


def eventually(what: str, read: Callable[[], object], wanted: object) -> None:
    until(lambda: read() == wanted, 60)
    expect(what, read(), wanted)


class Team:
    """The app `shop`. Each of its databases starts with one job, at a price of 700."""

    def __init__(self, c: Cluster, databases: list[str], schema: str = JOBS) -> None:
        self.c, self.folder = c, c.folder / "migrations"
        self.folder.mkdir()
        c.publish("shop", 1, schema)
        self.file("1_jobs.sql", schema)
        for db in databases:
            self.create(db)

    def create(self, db: str, region: str | None = None) -> None:
        self.c.manage("PUT", f"databases/{db}", {"region": region or self.c.region, "app": "shop"})
        self.c.rows(db, "INSERT INTO jobs(id, title, price) VALUES (1, 'pump', 700)")

    def file(self, name: str, sql: str) -> None:
        (self.folder / name).write_text(sql)

    def run(self, *words: object) -> str:
        done = self.c.cli(*words)
        if done.returncode:
            finish(False, f"expected {words} to succeed, got {done.stdout} {done.stderr}")
        return " ".join((done.stdout + done.stderr).split())

    def says(self, text: str, *words: object) -> None:
        if text not in (printed := self.run(*words)):
            finish(False, f"expected {words} to say {text!r}, got {printed}")

    def refuses(self, text: str, *words: object) -> None:
        done = self.c.cli(*words)
        if not done.returncode or text not in " ".join(done.stderr.split()):
            finish(False, f"expected {words} to fail with {text!r}, got {done}")

    def publishing(self, *flags: object) -> list[object]:
        return ["schema", "publish", "shop", self.folder, *flags]

    def publish(self, name: str, sql: str, *flags: object) -> str:
        self.file(name, sql)
        return self.run(*self.publishing(*flags))

    def rollout(self, *flags: object) -> Json:
        done = self.c.cli("schema", "rollout", "shop", "--json", *flags)
        expect(f"the complaint of rollout {flags}", done.stderr, "")
        return dict(json.loads(done.stdout))

    def status(self) -> Json:
        return self.c.manage("GET", "apps/shop")

    def progress(self, *keys: str) -> list[object]:
        rollout = self.status()["rollout"]
        return [rollout[key] for key in keys]

    def failed(self) -> list[str]:
        return sorted(it["database"] for it in self.status()["failed_upgrades"])

    def version(self, db: str) -> int:
        """Asking for it upgrades nothing."""
        return int(self.c.manage("GET", f"databases/{db}")["schema_version"])

    def price(self, path: str) -> int:
        return int(self.c.rows(path, "SELECT price FROM jobs WHERE id = 1")[0][0])

    def attempt(self, path: str, sql: str = "SELECT price FROM jobs") -> Rows | str:
        """The rows, or the error's code."""
        try:
            return self.c.rows(path, sql, patience=0)
        except Failure as failure:
            return failure.code

    def call(self, method: str, path: str, body: Json) -> str:
        """The code of a call's refusal."""
        try:
            return str(self.c.manage(method, f"apps/shop/{path}", body))
        except Failure as failure:
            return failure.code

    def fork(self, name: str, source: str) -> None:
        self.run("db", "create", name, "--region", self.c.region, "--from", source)
