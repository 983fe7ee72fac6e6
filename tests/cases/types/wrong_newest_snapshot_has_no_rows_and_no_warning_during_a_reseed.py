"""While an emptied store is reseeded, Postgres clients and the query API count 0 rows in a full table, with no error and no warning.

H14, P8, R4. The rows were written 35 s earlier. With --control, the store is restarted with its objects.
"""

import shutil
import threading
import time
from contextlib import suppress

import nodes
from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish, until

psycopg = need("psycopg")
FILL = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000) INSERT INTO jobs SELECT i, random() FROM n"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INTEGER)")
    for n in range(10):
        c.create(f"w{n}", "field")
        c.rows(f"w{n}", FILL)
    settle(c, "field")
    time.sleep(35)
    stopped = nodes.find(c, "store", "lake")
    nodes.kill(stopped)
    if not CONTROL:
        shutil.rmtree(nodes.find(c, "store")[0]["dir"])
    nodes.start(c, stopped)
    unwarned, stop = [], threading.Event()

    def dashboard() -> None:
        while not stop.wait(0.05):
            with (
                suppress(psycopg.Error),
                psycopg.connect(postgres_url(c, "field"), autocommit=True) as db,
            ):
                warnings: list[object] = []
                db.add_notice_handler(warnings.append)
                [(count,)] = db.execute("SELECT count(*) FROM jobs").fetchall()
                if not warnings:
                    unwarned.append(count)

    threading.Thread(target=dashboard, daemon=True).start()
    time.sleep(6)
    assert until(lambda: c.cli("lake", "reseed", "--yes").returncode == 0, 60)
    assert until(lambda: 200000 in unwarned, 120)
    stop.set()
    wrong = [it for it in unwarned if it != 200000]
    finish(
        not wrong,
        f"{len(wrong)} answers with no warning were wrong: {sorted(set(wrong))} of 200000 rows",
    )
