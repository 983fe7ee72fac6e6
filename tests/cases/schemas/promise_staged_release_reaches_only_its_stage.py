"""A staged version reaches a database outside its stage, by a write, a copy, a move or a kill."""

import sqlite3
from contextlib import closing

from harness import now
from nodes import kill, leader, three_regions
from stages_kit import JOBS, Team, eventually, expect

with three_regions() as c:
    others = [f"w{n}" for n in range(12)]
    team = Team(c, ["acme", "bolt", *others])
    before = now()
    team.file("2_cents.sql", "ALTER TABLE jobs ADD due; UPDATE jobs SET price = price / 100;")
    team.refuses("cannot be used with", *team.publishing("--stage", "5%", "--lock"))
    team.refuses("no database called acne", *team.publishing("--stage", "acne"))
    for more in ({"locked": True}, {"retire_before": 2}, {"stage": {"percent": 101}}):
        body = {"sql": "", "stage": {"percent": 5}, **more}
        expect(f"staging with {more}", team.call("PUT", "versions/2", body), "BAD_REQUEST")
    for _ in range(2):
        team.says("Version 2 of shop is staged for acme.", *team.publishing("--stage", "acme"))
    eventually("the sweep's work", lambda: team.version("acme"), 2)
    expect("a second version", team.call("PUT", "versions/3", {"sql": ""}), "CONFLICT")
    expect("an empty change", team.call("POST", "rollout", {}), "BAD_REQUEST")

    c.rows("bolt", "INSERT INTO jobs VALUES (2, 'valve', 900)")
    expect("prices", [team.price(it) for it in ("acme", "bolt", "bolt/schema/1")], [7, 700, 700])
    expect("a new client", team.attempt("bolt/schema/2"), "NOT_YET")
    team.refuses("staged for other databases", "sql", "bolt", "--schema", 2, "SELECT 1")
    team.refuses("staged for other databases", "db", "watch", "bolt", "--schema", 2)
    expect("the past in the stage", team.price(f"acme/at/{before}/schema/2"), 7)
    expect("the past outside it", team.attempt(f"bolt/at/{before}/schema/2"), "NOT_YET")

    team.create("new")
    team.fork("of-bolt", "bolt@now")
    team.fork("of-acme-before", f"acme@{before}")
    team.fork("of-acme", "acme@now")
    with closing(sqlite3.connect(c.folder / "file.sqlite")) as file:
        file.executescript(f"{JOBS} INSERT INTO jobs VALUES (1, 'pump', 700)")
    source = ["--app", "shop", "--from", c.folder / "file.sqlite"]
    team.run("db", "create", "imported", "--region", c.region, *source)
    c.manage("POST", "databases/bolt/move", {"region": "eu-west"})
    kill([leader(c, "bolt")])
    for db in ("new", "of-bolt", "of-acme-before", "imported", "bolt"):
        expect(db, (team.price(db), team.version(db)), (700, 1))
    expect("a fork of the staged version", team.price("of-acme/schema/2"), 7)
    team.says("is on 2 of 19 databases, and has changed 1 row.", "schema", "status", "shop")

    shares = []
    for percent in ("30%", "70%", "100%"):
        team.rollout("--to", percent)
        shares.append({db for db in others if team.price(db) == 7})
    expect(f"growing shares in {shares}", set() < shares[0] < shares[1] < shares[2], True)
    eventually("the end", lambda: team.progress("state", "upgraded"), ["released", 19])
    expect("narrowing it then", team.call("POST", "rollout", {"percent": 5}), "CONFLICT")
    team.says("rollout", "audit")
    team.publish("3_next.sql", "")
