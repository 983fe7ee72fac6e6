"""Publishing a staged version again with another stage succeeds, and changes nothing."""

from harness import cluster
from stages_kit import Team, expect

ADVICE = "tidewater schema rollout shop"

with cluster() as c:
    team = Team(c, ["acme", "bolt", "cork"])
    team.publish("2_due.sql", "ALTER TABLE jobs ADD due;", "--stage", "acme,cork")
    for stage in ("bolt", "acme", "acme,bolt,cork", "acme,cork,1%", "100%"):
        team.refuses(ADVICE, *team.publishing("--stage", stage))
    team.refuses(ADVICE, *team.publishing("--stage", "bolt", "--dry-run"))
    expect("outside the stage", team.attempt("bolt/schema/2"), "NOT_YET")

    # A deployment's script may run again at any point of the rollout.
    team.run(*team.publishing("--stage", "cork,acme"))
    team.rollout("--to", "50%")
    team.run(*team.publishing("--stage", "cork,acme"))
    team.refuses(ADVICE, *team.publishing("--stage", "60%"))
    team.rollout("--to", "100%")
    team.says("released to all", *team.publishing("--stage", "cork,acme"))
