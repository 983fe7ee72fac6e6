"""An undo says that databases which passed over a withdrawn version took it."""

from harness import cluster
from stages_kit import Team, expect

with cluster() as c:
    team = Team(c, ["acme", "bolt"])
    team.publish("2_pounds.sql", "UPDATE jobs SET price = price / 100;", "--stage", "acme")
    expect("the staged price", team.price("acme"), 7)
    team.rollout("--withdraw")
    c.rows("bolt", "UPDATE jobs SET title = 'new pump'")
    expect("the version outside the stage", team.version("bolt"), 3)

    team.says("1 database took version 2", "db", "restore", "--app", "shop", "--undo-upgrade", 2)
    team.says("bolt has never upgraded to version 2", "db", "restore", "bolt", "--undo-upgrade", 2)
    expect("the prices", [team.price("acme"), team.price("bolt")], [700, 700])
