"""A region that 0.2.0 wrote off returns after the update: it isn't reported, and can't be exported."""

# R7 and G1. Its own log advises `db export --written-off`. The control upgrades before the write-off.

import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from harness import BINARY, finish, until
from operator_kit import CONTROL, IDS, JOBS, release, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}, binary=release("0.2.0")) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)", door="eu-west-1")
    s.lake("SELECT 1")
    s.stop("lake")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)", door="eu-west-1")
    s.kill("eu-west")
    s.start("lake")

    def declare_dead(node: str) -> None:
        assert until(lambda: s.cli("cluster", "declare-dead", node)[0] == 0, 60)

    def upgrade() -> None:
        s.stop()
        s.binary = BINARY
        s.start("us-east", "ap-south", "lake", "store")

    with ThreadPoolExecutor() as pool:
        list(pool.map(declare_dead, s.named("eu-west")))
    time.sleep(5)
    if CONTROL:
        upgrade()
    flags = ["--yes", "--switched-off"] if CONTROL else []
    assert until(lambda: s.cli("cluster", "write-off", *flags)[0] == 0, 60)
    if not CONTROL:
        upgrade()
    time.sleep(10)
    s.start("eu-west")
    time.sleep(10)

    file, got = s.folder / "acme.sqlite", []
    code, said = s.cli("db", "export", "acme", file, "--written-off")
    if code == 0:
        with closing(sqlite3.connect(file)) as copy:
            got = [n for (n,) in copy.execute(IDS)]
    finish(got == [1, 2], f"expected [1, 2], got {got}: {said!r}, and the problems {s.problems()}")
