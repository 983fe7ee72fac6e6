"""A pause returns without naming a group that it missed, or doesn't hold a release with no stage."""

from nodes import find, kill, start, three_regions
from stages_kit import Team, eventually, expect

with three_regions() as c:
    team = Team(c, ["acme", "bolt"])
    team.create("far", "ap-south")
    team.refuses("is its first", "schema", "rollout", "shop", "--pause")

    # Only its failure keeps bolt from being swept before the pause.
    c.rows("bolt", "INSERT INTO jobs VALUES (2, 'pump', 900)")
    backfill = "UPDATE jobs SET price = price / 100; CREATE UNIQUE INDEX one ON jobs(title);"
    team.file("2_cents.sql", backfill)
    team.publish("3_due.sql", "ALTER TABLE jobs ADD due;")
    eventually("the failures", team.failed, ["bolt"])
    expect("the groups that the pause missed", team.rollout("--pause")["groups_behind"], [])
    team.refuses("the rollout is paused", "schema", "mend", "bolt", "DELETE FROM jobs")
    c.rows("bolt", "DELETE FROM jobs WHERE id = 2")
    team.refuses("the rollout is paused", "sql", "bolt", "--schema", 2, "SELECT 1")
    expect("a later version", team.call("PUT", "versions/4", {"sql": ""}), "CONFLICT")
    expect("a paused database", (team.price("bolt"), team.failed()), (700, ["bolt"]))
    team.rollout("--to", "100%")
    eventually("a resumed database", lambda: team.version("bolt"), 3)

    team.publish("4_note.sql", "ALTER TABLE jobs ADD note;", "--stage", "acme,far")
    edges = [it for it in find(c, "ap-south") if it["role"] == "edge"]
    kill(edges)
    missed = team.rollout("--pause")["groups_behind"]
    expect("the regions that the pause missed", {it.split()[-1] for it in missed}, {"ap-south"})
    expect("a new client", team.attempt("acme/schema/4"), "NOT_YET")
    start(c, edges)

    def lagging() -> list[str]:
        status = team.status()
        return list(status["groups_behind"] + status["groups_not_answering"])

    eventually("the groups that lack the pause", lagging, [])
    expect("a price in the region that returned", team.price("far"), 7)
    expect("a new client there", team.attempt("far/schema/4"), "NOT_YET")
