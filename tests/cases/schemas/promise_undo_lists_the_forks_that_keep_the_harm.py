"""The undo of a withdrawn release says nothing of forks that were made with its harm."""

import json

from harness import cluster, now
from stages_kit import Team, expect

UNDO = ("db", "restore", "--app", "shop", "--undo-upgrade", 2)

with cluster() as c:
    team = Team(c, ["acme", "bolt", "cork"])
    before = now()
    team.publish("2_pounds.sql", "UPDATE jobs SET price = price / 100;", "--stage", "acme,cork")
    expect("the staged prices", [team.price("acme"), team.price("cork")], [7, 7])
    team.fork("staged", "acme")
    team.fork("orphan", "cork")
    c.manage("DELETE", "databases/cork")
    team.fork("cork", "bolt")  # its name is in the stage
    team.rollout("--withdraw")
    expect("the prices afterwards", [team.price("acme"), team.price("bolt")], [7, 700])
    forks = {"later": "acme", "second": "staged", "early": f"acme@{before}", "sound": "bolt"}
    for name, source in forks.items():
        team.fork(name, source)

    reply = json.loads(c.cli(*UNDO, "--json").stdout)
    listed = {it["db"]: it["inherited_from"] for it in reply.get("forks", [])}
    harmed = {"staged": "acme", "orphan": "cork", "cork": "bolt"}
    harmed |= {"later": "acme", "second": "staged"}
    expect("the listed forks", (listed, reply["failed"]), (harmed, []))
    wrong = {db for db in ["acme", "bolt", *harmed, *forks] if team.price(db) != 700}
    expect("the databases with a wrong price", wrong, set(listed))
    team.says("staged was forked from acme", *UNDO)
    team.says("later was forked from acme", "db", "restore", "later", "--undo-upgrade", 2)
