"""A withdrawn version's statements run after all, or a database that took it loses a value."""

import json
from itertools import islice

from harness import DIRECT, cluster, now
from stages_kit import Team, eventually, expect

WRONG = """
UPDATE jobs SET price = price / 100;
INSERT INTO jobs VALUES (50, 'seed', 0);
ALTER TABLE jobs DROP COLUMN title;
ALTER TABLE jobs ADD due INTEGER DEFAULT 3;
CREATE TABLE notes(body);
CREATE VIRTUAL TABLE words USING fts5(body);
"""
ALL = "SELECT * FROM jobs ORDER BY id"

with cluster() as c:
    team = Team(c, ["acme", "bolt", "cork"])
    before = now()
    team.publish("2_cents.sql", WRONG, "--stage", "acme,cork")
    c.rows("acme", "UPDATE jobs SET price = 1 WHERE id = 50")
    c.rows("acme", "INSERT INTO notes VALUES ('kept in the past')")
    c.rows("cork", "INSERT INTO jobs(id) VALUES (2)")
    during = now()
    listener = DIRECT.open(f"{c.url}/db/acme/schema/2/changes", timeout=90)
    for _ in range(2):
        reply = team.rollout("--withdraw", "--abandon-writes", "notes")
        expect("the withdrawal", (reply["version"], reply["withdraws"]), (3, 2))

    ending = next(it for it in islice(listener, 20) if b'"code"' in it)
    expect("a listener's last event", json.loads(ending[5:])["code"], "VERSION_RETIRED")
    eventually("the sweep's work", lambda: team.version("acme"), 3)
    taken = [[1, "pump", 7], [50, "seed", 1]]
    team.create("new")
    team.fork("earlier", f"acme@{before}")
    team.fork("later", f"acme@{during}")
    for path in ("bolt", "new", "earlier", f"acme/at/{before}"):
        expect(path, c.rows(f"{path}/schema/3", ALL), [[1, "pump", 700]])
    for path in ("acme", "later", f"acme/at/{during}"):
        expect(path, c.rows(f"{path}/schema/3", ALL), taken)
    expect("the past", c.rows(f"acme/at/{during}", "SELECT * FROM notes"), [["kept in the past"]])
    for path in ("acme", "bolt", f"bolt/at/{before}", f"acme/at/{now()}"):
        expect(f"a withdrawn client of {path}", team.attempt(f"{path}/schema/2"), "VERSION_RETIRED")
    changes = "SELECT count(*) FROM history.jobs WHERE _db = 'bolt'"
    expect("the changes to a database that skipped it", c.lake("shop", changes), [[1]])

    eventually("the databases that break NOT NULL", team.failed, ["cork"])
    team.run("schema", "mend", "cork", "UPDATE jobs SET title = 'untitled' WHERE id = 2")
    expect("the mended database", team.version("cork"), 3)
    c.manage("POST", "lake/compact", {})
    for db in ("acme", "bolt", "cork", "later"):
        team.run("db", "verify", db)
    team.run("db", "restore", "cork", before)
    expect("a restore across both", c.rows("cork", ALL), [[1, "pump", 700]])

    team.says("was withdrawn", *team.publishing())
    right = "ALTER TABLE jobs ADD due TEXT; CREATE TABLE notes(body);"
    team.file("2_cents.sql", right)
    team.says("would publish version 4", *team.publishing("--dry-run"))
    team.says("2_cents.sql as version 4", *team.publishing())
    expect("a namesake", c.rows("acme", "SELECT due FROM jobs"), [[None], [None]])
    across = "SELECT count(due), (SELECT count(*) FROM notes) FROM jobs"
    expect("namesakes in the lake", c.lake("shop", across), [[0, 0]])

    team.publish("3_words.sql", "CREATE VIRTUAL TABLE words USING fts5(body);")
    again = "CREATE VIRTUAL TABLE words USING fts5(body, tag); INSERT INTO words VALUES (1, 2);"
    team.file("4_words.sql", f"DROP TABLE words; {again}")
    team.refuses("couldn't be withdrawn", *team.publishing("--stage", "acme"))
    team.publish("4_words.sql", "ALTER TABLE jobs DROP COLUMN due;", "--retire-before", 6)
    team.refuses("its values are gone", "schema", "rollout", "shop", "--withdraw")
