"""Cutting a region off and writing it off, for the cases on who may serve."""

from __future__ import annotations

import json
import shutil
import signal
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from harness import Cluster, Failure, Json, cluster
from nodes import dev, find, kill, send_signal, start, through
from record_kit import in_background, once, regions

CONTROL = "--control" in sys.argv
REGIONS = ["us-east", "eu-west", "ap-south"]


def at(c: Cluster, word: str) -> Cluster:
    """The cluster as it is reached at the first node with this name, role or region."""
    return through(c, find(c, word)[0])


def create(c: Cluster, db: str, region: str) -> None:
    c.manage("PUT", f"databases/{db}", {"region": region})
    c.rows(db, "CREATE TABLE jobs (note TEXT)")
    c.rows(db, "INSERT INTO jobs VALUES ('first')")


def write(c: Cluster, db: str, note: str, patience: float = 0) -> bool:
    """Whether the write was acknowledged."""
    try:
        c.rows(db, f"INSERT INTO jobs VALUES ('{note}')", patience=patience)
    except Failure:
        return False
    return True


def notes(c: Cluster, db: str, patience: float = 0) -> list[str] | None:
    """None if the read is refused."""
    try:
        return [it for (it,) in c.rows(db, "SELECT note FROM jobs", patience=patience)]
    except Failure:
        return None


def cut_from_other_regions(c: Cluster, region: str) -> None:
    for other in REGIONS:
        if other != region:
            dev(c, "cut", region, other)


def write_off(c: Cluster, region: str, recover_to: str) -> Json:
    """The manual's steps for a lost region. Returns what the command reports."""
    for edge in find(c, region):
        tries = (c.cli("cluster", "declare-dead", edge["name"]) for _ in range(5))
        assert any(done.returncode == 0 for done in tries)
    done = c.cli("cluster", "write-off", "--recover-to", recover_to, "--json")
    assert done.returncode == 0, done.stderr
    return dict(json.loads(done.stdout))


@contextmanager
def cut_off_during_moves() -> Iterator[tuple[Cluster, list[str]]]:
    """ap-south is cut off while databases move there from eu-west, or with --control afterwards.

    Gives the databases for which ap-south then acknowledged five writes.
    """
    with regions("200", "--regions", 3, "--lease", "20s", "--edge-threads", 2) as c:
        names = [f"shop-{n}" for n in range(40)]
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(lambda db: create(c, db, "eu-west"), names))
            time.sleep(3)

            def cut_off() -> None:
                time.sleep(10 if CONTROL else 2)
                for other in ("lake", "eu-west", "us-east"):
                    dev(c, "cut", "ap-south", other)

            cutting = pool.submit(cut_off)
            for db in names:
                in_background(find(c, "eu-west")[0], f"databases/{db}/move", {"region": "ap-south"})
                time.sleep(0.04)
            cutting.result()

            def takes_writes(db: str) -> bool:
                edge, insert = find(c, "ap-south")[0], "INSERT INTO jobs VALUES ('cut off')"
                return all(once(edge, db, insert, timeout=6) == [] for _ in range(5))

            written = [
                db for db, took in zip(names, pool.map(takes_writes, names), strict=False) if took
            ]
        assert written
        yield c, written


def take_images(nodes: list[Json], name: str) -> None:
    for node in nodes:
        shutil.copytree(node["dir"], f"{node['dir']}.{name}")
        Path(f"{node['dir']}.{name}", "origin").unlink(missing_ok=True)


def put_back_images(nodes: list[Json], name: str) -> None:
    for node in nodes:
        shutil.rmtree(node["dir"])
        shutil.copytree(f"{node['dir']}.{name}", node["dir"])


def served_without_later_writes(first_run_seconds: float, *flags: object) -> list[str]:
    """Runs a region twice from the same images, the second time with writes and no lake.

    Then two edges, or with --control one, get their disks of the first run. Returns the databases
    that answer without their write.
    """
    names = [f"shop-{n}" for n in range(18)]
    with cluster("--lakes", 1, "--edge-threads", 2, *flags) as c, ThreadPoolExecutor(18) as pool:
        list(pool.map(lambda db: create(c, db, "us-east"), names))
        time.sleep(6)
        kill(find(c, "edge"))
        take_images(find(c, "edge"), "before")

        start(c, find(c, "edge"))
        assert all(pool.map(lambda db: notes(c, db, patience=30), names))
        time.sleep(first_run_seconds)
        send_signal(find(c, "lake", "store"), signal.SIGKILL)
        time.sleep(0.5)
        kill(find(c, "edge"))
        take_images(find(c, "edge"), "first-run")

        put_back_images(find(c, "edge"), "before")
        start(c, find(c, "edge"))
        for _ in range(3):
            time.sleep(1)
            c.cli("cluster", "vouch")
        assert all(pool.map(lambda db: write(c, db, "acknowledged", patience=20), names))
        time.sleep(0.5)

        kill(find(c, "edge"))
        put_back_images(find(c, "edge")[: 1 if CONTROL else 2], "first-run")
        start(c, find(c, "store") + find(c, "edge", "lake"))
        time.sleep(15)
        answers = zip(names, pool.map(lambda db: notes(c, db), names), strict=False)
        return [db for db, rows in answers if rows is not None and "acknowledged" not in rows]
