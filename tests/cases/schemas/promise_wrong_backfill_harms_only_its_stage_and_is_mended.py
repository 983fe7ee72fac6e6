"""A wrong backfill harms a workspace outside its stage, or mending it loses a later write."""

from concurrent.futures import ThreadPoolExecutor

from harness import cluster
from stages_kit import Team, eventually, expect

NAMES = [f"shop-{n}" for n in range(100)]

with cluster() as c, ThreadPoolExecutor(8) as pool:

    def everywhere(sql: str) -> dict[str, object]:
        return dict(zip(NAMES, pool.map(lambda db: c.rows(db, sql), NAMES), strict=True))

    team = Team(c, [])
    list(pool.map(team.create, NAMES))
    everywhere("INSERT INTO jobs VALUES (2, 'valve', 1999)")

    team.publish("2_pounds.sql", "UPDATE jobs SET price = price / 100;", "--stage", "10%")
    harmed = [db for db in NAMES if team.price(db) != 700]
    expect(f"a few harmed in {harmed}", 3 <= len(harmed) <= 20, True)
    reach = f"is on {len(harmed)} of 100 databases, and has changed {2 * len(harmed)} rows"
    team.says(reach, "schema", "status", "shop")

    # Customers go on working while the team finds out.
    everywhere("UPDATE jobs SET title = 'new pump' WHERE id = 1")
    team.says("is paused", "schema", "rollout", "shop", "--pause")
    everywhere("UPDATE jobs SET price = 2500 WHERE id = 2")
    undo = ["db", "restore", "--app", "shop", "--undo-upgrade", "2"]
    team.says(" ".join(undo), "schema", "rollout", "shop", "--withdraw")
    everywhere("INSERT INTO jobs VALUES (3, 'hose', 300)")
    # The new titles were saved beside the wrong prices, which nobody chose.
    team.says("--accept saved", *undo, "--preview")
    team.run(*undo, "--accept", "saved")

    right = [[1, "new pump", 700], [2, "valve", 2500], [3, "hose", 300]]
    expect("the rows", everywhere("SELECT * FROM jobs"), dict.fromkeys(NAMES, right))
    touched = "SELECT DISTINCT _db FROM history.jobs WHERE _cause <> 'write'"
    expect("those that it touched", sorted(db for (db,) in c.lake("shop", touched)), sorted(harmed))

    corrected = "ALTER TABLE jobs ADD pounds REAL; UPDATE jobs SET pounds = price / 100.0;"
    team.publish("2_pounds.sql", corrected, "--stage", "10%")
    team.rollout("--to", "100%")
    eventually("the corrected release", lambda: team.progress("version", "upgraded"), [4, 100])
    expect("the total", c.lake("shop", "SELECT sum(pounds) FROM jobs"), [[3500.0]])
