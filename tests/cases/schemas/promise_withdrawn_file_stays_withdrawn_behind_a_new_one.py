"""A merge puts a file before a withdrawn backfill, which then runs on every database."""

from harness import cluster
from stages_kit import Team, expect

WRONG = "UPDATE jobs SET price = price / 100;"

with cluster() as c:
    team = Team(c, ["acme", "bolt"])
    team.publish("20270105_pounds.sql", WRONG, "--stage", "acme")
    team.rollout("--withdraw")

    team.file("20270103_due.sql", "ALTER TABLE jobs ADD due TEXT;")
    c.cli(*team.publishing())
    expect("the price outside the stage", team.price("bolt"), 700)
    team.refuses("was withdrawn as version 2", *team.publishing())

    team.file("20270105_pounds.sql", f"-- It was right after all.\n{WRONG}")
    team.says("20270105_pounds.sql as version 5", *team.publishing())
    expect("the price once it is meant", team.price("bolt"), 7)
