"""A Postgres session keeps the room of its largest row, and its catalogs even once it has ended."""

import os
import re
from pathlib import Path

from harness import cluster, finish
from lake_postgres_kit import Session
from nodes import find

SESSIONS = 100
MOST_MIB = 60

os.environ["MALLOC_CONF"] = "dirty_decay_ms:0,thp:never"  # so that what is freed doesn't count
with cluster("--lakes", 1) as c:
    c.publish("crm", 1, "CREATE TABLE people(id INTEGER PRIMARY KEY, note TEXT);")
    c.create("acme", "crm")
    c.rows("acme", "INSERT INTO people VALUES (1, hex(zeroblob(1000000)))")
    c.lake("crm", "SELECT 1 FROM people")
    (lake,) = find(c, "lake")

    def resident_mib() -> int:
        status = Path(f"/proc/{lake['pid']}/status").read_text()
        return int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) >> 10

    def used_session() -> Session:
        session = Session(c, "crm")
        for sql in ("SELECT nspname FROM pg_catalog.pg_namespace", "SELECT note FROM people"):
            assert b"D" in session.query(sql)
        return session

    sessions = [used_session() for _ in range(10)]
    before = resident_mib()
    sessions += [used_session() for _ in range(SESSIONS)]
    grown = resident_mib() - before
    finish(grown <= MOST_MIB, f"{SESSIONS} idle sessions hold {grown} MiB")
