"""A catalog that is rebuilt from a backup deletes a live database whose import had just begun in it."""

# R6 and P1. The database's own group loses nothing. The backup's catalog has its name as `creating`, like
# an abandoned copy's. A short stall of the region widens that state. The control backs up a little later.

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

REGIONS = ("us-east", "eu-west", "ap-south", "sa-east", "us-west", "eu-north")

with site(dict.fromkeys(REGIONS, 3)) as s, ThreadPoolExecutor() as pool:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    (catalog,) = [group["members"] for group in s.status()["groups"] if group["id"] == 1]
    (region,) = set(REGIONS) - {s.nodes[name]["region"] for name in catalog}
    s.create("warm", region)
    s.lake("SELECT 1")

    s.send(signal.SIGSTOP, region)
    body = {"region": region, "app": "field"}
    begun = pool.submit(s.manage, "POST", "history/acme/import", body)
    time.sleep(2.5)
    backup = s.back_up()
    s.send(signal.SIGCONT, region)
    path = f"history/acme/import/{begun.result()['id']}"
    if CONTROL:
        time.sleep(3)
        backup = s.back_up()
    s.manage("PUT", path)
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(40)  # until the loader's claim has run out

    s.destroy("lake", *catalog)
    s.put_in_store(backup)
    s.start()
    time.sleep(6)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
    time.sleep(10)
    listed = [database["name"] for database in s.manage("GET", "databases")["databases"]]
    got = listed, s.ids("acme", door=f"{region}-1")
    finish(got == (["acme", "warm"], [1]), f"expected acme to be listed, and keep [1], got {got!r}")
