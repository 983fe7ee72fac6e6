"""A pushed transaction is not applied again after a restore, a move or a failover, and pulls need no lake."""

from harness import finish, now, until
from nodes import find, kill, leader, three_regions, through
from protocol_kit import File, refusal, workspace

JOBS = "CREATE TABLE jobs(id TEXT PRIMARY KEY, n INTEGER)"

with three_regions() as c:
    f, before = workspace(c, "acme", JOBS, locked=True), now()
    undone = f.seal(f.op("insert", "jobs", id="undone", n=1))
    assert f.push(undone) == (1, None)
    c.manage("POST", "history/acme/restore", {"at": before})
    assert f.push(undone) == (1, None)
    f.pull()
    assert f.mark == 1 and f.rows("SELECT * FROM jobs") == []

    kept = f.seal(f.op("insert", "jobs", id="kept", n=1))
    assert f.push(kept) == (1, None)
    c.rows("acme", "UPDATE jobs SET n = 2")
    c.manage("POST", "history/acme/fork", {"name": "twin", "region": c.region, "at": now()})
    twin = File(c, "twin")
    twin.check()
    exported = c.folder.parent / "acme.sqlite"
    c.cli("db", "export", "acme", exported).check_returncode()
    c.cli(
        "db", "create", "again", "--region", c.region, "--app", "acme", "--from", exported
    ).check_returncode()
    for name in "twin", "again":
        assert c.rows(name, "SELECT last FROM tidewater_sync_writers") == [[2]]
    twin.state = f.state
    assert "another database" in refusal(lambda: twin.push(kept))
    assert "another database" in refusal(twin.pull)

    erased = workspace(c, "erased", JOBS)
    assert erased.write("insert", "jobs", id="secret") is None
    c.manage("POST", "databases/erased/erase", {"yes": True})
    assert until(lambda: refusal(erased.pull) != "no error", 30)
    assert refusal(lambda: erased.write("delete", "jobs", "secret")) != "no error"

    c.manage("POST", "databases/acme/move", {"region": "eu-west"})
    assert f.push(undone, kept) == (2, None)
    victim = leader(c, "acme")
    f.c = through(c, next(it for it in find(c, "eu-west") if it["name"] != victim["name"]))
    kill([victim, *find(c, "lake")])
    assert until(lambda: refusal(lambda: f.c.rows("acme", "SELECT 1")) == "no error", 60)
    assert f.push(undone, kept, f.seal(f.op("insert", "jobs", id="last", n=3))) == (3, None)
    f.pull()
    f.check()
    File(f.c, "acme").check()
    rows = f.rows("SELECT * FROM jobs ORDER BY 1")
    finish(rows == [["kept", 2], ["last", 3]] and f.mark == 3, f"it has {rows}, at mark {f.mark}")
