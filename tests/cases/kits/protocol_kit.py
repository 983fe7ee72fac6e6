"""A small port of docs/sync-protocol.md, to check the server with no shipped client."""

from __future__ import annotations

import base64
import json
import sqlite3
import traceback
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable
from typing import Any, NoReturn

from harness import DIRECT, Cluster, Failure, Json, Rows, call, finish, patiently


def decode(value: Any) -> Any:
    if not isinstance(value, dict):
        return value
    ((kind, text),) = value.items()
    return {"int": int, "real": float}.get(kind, base64.b64decode)(text)


def quote(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


class File:
    """`path` is a database's name, perhaps with /schema/N. It has pulled once, and has no outbox."""

    def __init__(self, c: Cluster, path: str, token: str | None = None) -> None:
        self.c, self.path, self.token = c, path, token or c.token
        self.db = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
        self.db.execute("PRAGMA ignore_check_constraints = ON")
        self.writer, self.seq = str(uuid.uuid4()), 0
        self.state: Json = {}
        self.tables: dict[str, Json] = {}
        self.version = self.mark = 0
        self.lines: list[Json] = []
        self.pull()

    def fetch(self, **options: Any) -> Json:
        body = json.dumps(self.state | {"writers": [self.writer]} | options).encode()
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        request = urllib.request.Request(f"{self.c.url}/db/{self.path}/sync/pull", body, headers)
        try:
            with DIRECT.open(request, timeout=90) as reply:
                lines = [json.loads(line) for line in reply]
        except urllib.error.HTTPError as error:
            raise Failure(error.code, json.load(error)) from None
        if lines[-1]["type"] == "error":
            raise Failure(200, lines[-1])
        return {"lines": lines}

    def pull(self, **options: Any) -> bool:
        """Says whether it got a snapshot."""
        self.lines, is_snapshot = patiently(lambda: self.fetch(**options), 60)["lines"], False
        for line in self.lines:
            if line["type"] == "snapshot":
                for name in self.tables:
                    self.db.execute(f"DROP TABLE {quote(name)}")
                is_snapshot, self.version = True, line["schema"]["version"]
                self.tables = {it["name"]: it for it in line["schema"]["tables"]}
                for table in self.tables.values():
                    self.db.execute(table["sql"])
            elif line["type"] != "end":
                self.apply(line, "REPLACE" if is_snapshot else "ABORT")
        end = self.lines[-1]
        self.state = {"database": end["database"], "cursor": end["cursor"]}
        self.mark = end["marks"][self.writer]
        for table in self.tables.values() if is_snapshot else []:
            for index in table["indexes"]:
                try:
                    self.db.execute(index)
                except sqlite3.IntegrityError:
                    continue
        return is_snapshot

    def apply(self, line: Json, conflict: str) -> None:
        table = next(it for it in self.tables.values() if it["id"] == line["table"])
        name, names = quote(table["name"]), {it["id"]: quote(it["name"]) for it in table["columns"]}
        if line["type"] == "delete":
            sql, rows = f"DELETE FROM {name} WHERE {table['key_test']}", line["keys"]
        else:
            columns, marks = ", ".join(names.values()), ", ".join("?" * len(names))
            sql, rows = (
                f"INSERT OR {conflict} INTO {name}({columns}) VALUES ({marks})",
                line["rows"],
            )
        self.db.executemany(sql, [[decode(it) for it in row] for row in rows])

    def rows(self, sql: str) -> Rows:
        return [list(row) for row in self.db.execute(sql)]

    def check(self) -> None:
        """It must have the home's rows, with their storage classes."""
        for name, table in self.tables.items():
            values = " || ',' || ".join(f"quote({quote(it['name'])})" for it in table["columns"])
            select = f"SELECT {values} FROM {quote(name)}"
            mine, homes = (
                sorted(self.rows(select)),
                sorted(self.c.rows(self.path, select, self.token)),
            )
            assert mine == homes, (name, len(mine), len(homes), mine[:5], homes[:5])

    def op(self, op: str, table: str, *key: Any, **values: Any) -> Json:
        ids = {it["name"]: it["id"] for it in self.tables[table]["columns"]}
        columns = {ids[name]: value for name, value in values.items()}
        return {"op": op, "table": self.tables[table]["id"], "key": list(key), "set": columns}

    def seal(self, *ops: Json) -> Json:
        self.seq += 1
        return {"writer": self.writer, "seq": self.seq, "version": self.version, "ops": list(ops)}

    def push(self, *transactions: Json) -> tuple[int, str | None]:
        """How many were applied, and the code of the one that was rejected."""
        body = {"database": self.state["database"], "transactions": list(transactions)}
        url = f"{self.c.url}/db/{self.path}/sync/push"
        reply = patiently(lambda: call("POST", url, body, self.token), 60)
        return reply["applied"], reply["rejected"] and reply["rejected"]["code"]

    def write(self, op: str, table: str, *key: Any, **values: Any) -> str | None:
        """Pushes one operation, and gives the code with which it was rejected."""
        return self.push(self.seal(self.op(op, table, *key, **values)))[1]


def refusal(act: Callable[[], object]) -> str:
    try:
        act()
    except Failure as failure:
        return str(failure)
    return "no error"


def workspace(c: Cluster, name: str, sql: str, **options: Any) -> File:
    """An app and a database of that name, and a file of its first version."""
    c.manage("PUT", f"apps/{name}/versions/1", {"sql": sql} | options)
    c.create(name, name)
    return File(c, f"{name}/schema/1")


def run_all(c: Cluster, checks: list[Callable[[Cluster], None]]) -> NoReturn:
    failed = []
    for check in checks:
        try:
            check(c)
        except (AssertionError, Failure, sqlite3.Error):
            failed.append(f"{check.__name__}: {traceback.format_exc()[-1200:]}")
    finish(not failed, "\n".join(failed) or f"all {len(checks)} checks hold")
