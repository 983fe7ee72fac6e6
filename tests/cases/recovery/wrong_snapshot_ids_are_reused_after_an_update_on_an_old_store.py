"""If the store was put back before an update from 0.2.0, its lost snapshot ids are given out again, even after the reseed."""

# P5, R6, H3. recovery.md: "Snapshot ids jump too if the store was behind", lost snapshots are refused, and so is
# the feed after one. The control upgrades on the newest store.

import time

from harness import BINARY, Failure, finish, until
from operator_kit import CONTROL, JOBS, release, site

with site({"us-east": 3}, binary=release("0.2.0")) as s:

    def ask(sql: str, at: int | None = None) -> dict:
        body = {"app": "field", "sql": sql} | ({} if at is None else {"at": at})
        try:
            return s.manage("POST", "lake/query", body)
        except Failure as failure:
            return {"rows": failure.code}

    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.lake("SELECT 1")
    old = s.back_up("old")
    for n in range(1, 21):
        s.rows("acme", f"INSERT INTO jobs(id) VALUES ({n})")
        s.lake("SELECT 1")
    before = ask("SELECT count(*) FROM jobs")
    seen = before["snapshot"]
    time.sleep(4)
    s.stop()
    if not CONTROL:
        s.put_in_store(old)

    s.edit("threads = 1\n", "")
    s.binary = BINARY
    s.start()
    time.sleep(4)
    print(
        "before the reseed:",
        {k: v for k, v in ask("SELECT count(*) FROM jobs").items() if k in ("rows", "snapshot")},
    )
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
    s.rows("acme", "INSERT INTO jobs(id) VALUES (100)")
    s.lake("SELECT 1")
    newest = ask("SELECT 1")["snapshot"]
    until(lambda: s.lake("SELECT 1") and ask("SELECT 1")["snapshot"] > seen, 40)
    again = ask("SELECT count(*) FROM jobs", seen)["rows"]
    feed = ask(f"SELECT id FROM history.jobs WHERE _snapshot > {seen}")["rows"]
    finish(
        newest > seen
        and again in ([[20]], "PAST_RETENTION")
        and feed in ([[100]], "PAST_RETENTION"),
        f"snapshot {seen} had {before['rows']}, and now has {again}. After the reseed the newest was {newest}. "
        f"The feed after {seen}, which must have row 100 or be refused: {feed}",
    )
