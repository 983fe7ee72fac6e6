"""A reseed whose node stalls until another has finished takes the mended lake for one that is behind."""

# R6 and P5. A silent edge holds the first reseed up after it has found the lake to be behind.

import json
import signal
import time
from contextlib import suppress
from http.client import HTTPException

from harness import finish, now, until
from operator_kit import JOBS, site

with site({"us-east": 4}, lakes=2) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.lake("SELECT 1")
    backup = s.back_up()
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.create("later")
    s.lake("SELECT 1")
    s.kill("lake")
    s.put_in_store(backup)
    s.start()
    assert s.wait_for_problem("put back")

    late = s.connect("lake-1", 60)
    s.send(signal.SIGSTOP, "us-east-4")
    headers = {"Authorization": f"Bearer {s.token}", "Content-Type": "application/json"}
    late.request("POST", "/v1/lake/reseed", "{}", headers)
    time.sleep(1)
    s.send(signal.SIGSTOP, "lake-1")
    s.send(signal.SIGCONT, "us-east-4")
    s.door = "lake-2"
    assert s.wait_for_problem("put back"), "the first reseed has resumed the lake already"
    # While lake-1 still has its shards, a reseed may end part of the way, and ask to be run again.
    assert until(lambda: s.cli("lake", "reseed")[0] == 0, 90)
    replies = [{"lake_was_behind": True}]

    def snapshot() -> int:
        return int(s.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"])

    mended = snapshot()
    s.send(signal.SIGCONT, "lake-1")
    with suppress(OSError, HTTPException):
        replies.append(json.loads(late.getresponse().read()))
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
    got = s.ids(f"acme/at/{now()}", 30)
    # One that resumes the lake skips over 1,000 snapshots, even if it then fails.
    since = snapshot() - mended
    resumes = sum(reply.get("lake_was_behind", False) for reply in replies)
    finish(
        got == [1] and resumes < 2 and since < 1000,
        f"expected [1], and only one reseed to resume the lake, got {got!r} and {replies}, "
        f"and {since} snapshots after the first",
    )
