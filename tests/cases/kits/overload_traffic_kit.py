"""Edges that each have half a core, and traffic that doesn't wait for replies."""

from __future__ import annotations

import asyncio
import itertools
import json
import os
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from harness import SKIPPED, Cluster, Json
from nodes import find, leader
from stress_kit import count_to, settings_of

SPIN = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: sum(range(9999))"
READ = count_to(3000) + "SELECT sum(i) FROM n"
MOST_IN_FLIGHT = 8000
PATIENCE = 10


def idlest_cores() -> list[int]:
    def idle_ticks() -> dict[int, int]:
        lines = [it.split() for it in Path("/proc/stat").read_text().splitlines()[1:]]
        return {int(it[0][3:]): int(it[4]) for it in lines if it[0].startswith("cpu")}

    before = idle_ticks()
    time.sleep(1)
    after = idle_ticks()
    return sorted(os.sched_getaffinity(0), key=lambda core: before[core] - after[core])


def pin(node: Json, core: int) -> None:
    for _ in range(2):  # A thread may start another meanwhile.
        for thread in os.listdir(f"/proc/{node['pid']}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), {core})


@contextmanager
def half_a_core_each(edges: list[Json]) -> Iterator[dict[str, int]]:
    """Each edge shares a core of its own with one busy process, so that all are equally fast."""
    if len(os.sched_getaffinity(0)) < len(edges) + 2:
        print("this needs more cores")
        sys.exit(SKIPPED)
    cores, spinners = dict(zip((it["name"] for it in edges), idlest_cores(), strict=False)), []
    try:
        for edge in edges:
            pin(edge, cores[edge["name"]])
            spinners.append(subprocess.Popen([sys.executable, "-c", SPIN]))
            os.sched_setaffinity(spinners[-1].pid, {cores[edge["name"]]})
        yield cores
    finally:
        for spinner in spinners:
            spinner.kill()


@dataclass
class Sent:
    at: float
    took: float
    is_ok: bool


class Traffic:
    """One write to six reads. Each goes to the leader that the last reply named, and is sent once."""

    def __init__(self, c: Cluster, dbs: list[str]) -> None:
        self.ports = {it["name"]: urlsplit(it["url"]).port for it in find(c, "edge")}
        self.names = {str(settings_of(c, name)["id"]): name for name in self.ports}
        self.leaders = {db: leader(c, db)["name"] for db in dbs}
        self.idle: dict[str, list[tuple[asyncio.StreamReader, asyncio.StreamWriter]]] = defaultdict(
            list
        )
        self.numbers, self.in_flight = itertools.count(), 0
        self.sent: list[Sent] = []
        self.acknowledged: set[int] = set()

    async def exchange(self, edge: str, db: str, sql: str) -> bool:
        idle, body = self.idle[edge], json.dumps({"stmt": {"sql": sql}})
        while idle and idle[-1][0].at_eof():
            idle.pop()[1].close()
        ends = idle.pop() if idle else await asyncio.open_connection("127.0.0.1", self.ports[edge])
        try:
            ends[1].write(
                f"POST /db/{db}/v1/execute HTTP/1.1\r\nHost: 127.0.0.1\r\n"
                f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
            )
            first, *lines = (await ends[0].readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
            headers = dict(line.lower().split(": ", 1) for line in lines)
            await ends[0].readexactly(int(headers["content-length"]))
        except BaseException:
            ends[1].close()
            raise
        idle.append(ends)
        self.leaders[db] = self.names.get(headers.get("tidewater-leader", ""), self.leaders[db])
        return " 200 " in first

    async def request(self, db: str) -> None:
        number, start, is_ok = next(self.numbers), time.monotonic(), False
        sql = READ if number % 7 else f"INSERT INTO marks VALUES ({number})"
        others = [it for it in self.ports if it != self.leaders[db]]
        self.in_flight += 1
        if self.in_flight <= MOST_IN_FLIGHT:
            with suppress(OSError, EOFError):
                async with asyncio.timeout(PATIENCE):
                    try:
                        is_ok = await self.exchange(self.leaders[db], db, sql)
                    except ConnectionRefusedError:
                        is_ok = await self.exchange(others[number % len(others)], db, sql)
        self.in_flight -= 1
        self.sent.append(Sent(start, time.monotonic() - start, is_ok))
        if is_ok and sql != READ:
            self.acknowledged.add(number)

    async def most_a_second(self, dbs: list[str], seconds: float) -> float:
        """What the region serves to one client for each database, who waits for each reply."""
        before, end = len(self.sent), time.monotonic() + seconds

        async def client(db: str) -> None:
            while time.monotonic() < end:
                await self.request(db)

        await asyncio.gather(*map(client, dbs))
        return sum(it.is_ok for it in self.sent[before:]) / seconds

    async def offer(self, dbs: list[str], rate: float, seconds: float) -> None:
        start = time.monotonic()
        async with asyncio.TaskGroup() as requests:
            for n in range(int(rate * seconds)):
                if (early := start + n / rate - time.monotonic()) > 0:
                    await asyncio.sleep(early)
                requests.create_task(self.request(dbs[n % len(dbs)]))
