"""After a reseed, edges have forgotten a pause, or the lake that a staged version was released."""

from harness import cluster
from nodes import back_up, find, kill, put_back, start
from stages_kit import Team, expect

with cluster() as c:
    team = Team(c, ["acme", "bolt"])
    team.publish("2_due.sql", "ALTER TABLE jobs ADD due;", "--stage", "acme")
    edges, store, lakes = (find(c, role) for role in ("edge", "store", "lake"))

    c.lake("shop", "SELECT 1")
    back_up(edges)
    team.rollout("--pause")
    c.lake("shop", "SELECT 1")
    kill(edges)
    put_back(edges)
    start(c, edges)
    c.manage("POST", "lake/reseed", {})
    expect(
        "the pause", [team.attempt("acme/schema/2"), *team.progress("state")], ["NOT_YET", "paused"]
    )

    c.lake("shop", "SELECT 1")
    back_up(store)
    team.rollout("--to", "100%")
    c.rows("bolt", "UPDATE jobs SET due = 5")
    c.lake("shop", "SELECT 1")
    kill(store + lakes)
    put_back(store)
    start(c, store + lakes)
    c.manage("POST", "lake/reseed", {})
    expect("the released column", c.lake("shop", "SELECT sum(due) FROM jobs"), [[5]])
