"""A rollout goes on although its upgrades fail, or can't be mended and resumed once it has stopped."""

from harness import cluster
from stages_kit import Team, eventually, expect

with cluster() as c:
    team = Team(c, ["acme", "bolt", "cork", "dune", "echo"])
    for db in ("bolt", "cork", "echo"):
        c.rows(db, "INSERT INTO jobs VALUES (2, 'pump', 900)")
    rule = "UPDATE jobs SET price = price + 1; CREATE UNIQUE INDEX one ON jobs(title);"
    team.publish("2_rule.sql", rule, "--stage", "acme")
    eventually("the sweep's work", lambda: team.version("acme"), 2)
    team.rollout("--to", "bolt")
    counts = ("state", "upgraded", "failed", "rows_changed", "databases")
    eventually("the rollout", lambda: team.progress(*counts), ["stopped", 1, 1, 1, 5])
    team.says("stopped by itself, as 1 of the first 2 upgrades failed", "schema", "status", "shop")

    # It is resumed in spite of bolt, and only a further failure stops it again.
    team.rollout("--to", "dune")
    eventually("the rollout", lambda: team.progress(*counts), ["staged", 2, 1, 2, 5])
    team.rollout("--to", "cork")
    eventually("the rollout", lambda: team.progress(*counts), ["stopped", 2, 2, 2, 5])
    team.says("on version 2", "schema", "mend", "cork", "DELETE FROM jobs WHERE id = 2")
    expect("a database outside the stage", (team.price("echo"), team.failed()), (700, ["bolt"]))

    team.rollout("--withdraw")
    eventually("the failures after the withdrawal", team.failed, [])
    expect("the freed database", team.attempt("bolt/schema/3"), [[700], [900]])
