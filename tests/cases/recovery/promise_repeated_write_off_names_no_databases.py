"""A repeated write-off names no databases, so a lost reply loses the list of what to recover."""

# The second reply, or refusal, must name the database, and hold a time at which it can be forked.

import json
import re
import time

from harness import Cluster, Failure, finish
from nodes import find, kill, three_regions

CONSENT = {"yes": True, "switched_off": True}
TIME = re.compile(r"\d{4}-\d\d-\d\dT[\d:.]+Z")


def can_fork(c: Cluster, at: str, name: str) -> bool:
    try:
        c.manage("POST", "history/acme/fork", {"name": name, "region": "us-east", "at": at})
    except Failure:
        return False
    return c.rows(name, "SELECT id FROM jobs") == [[1]]


with three_regions() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.manage("PUT", "databases/acme", {"region": "eu-west", "app": "field"})
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    assert c.lake("field", "SELECT id FROM jobs") == [[1]]
    kill(find(c, "eu-west"))
    time.sleep(2)
    for node in find(c, "eu-west"):
        c.manage("POST", f"nodes/{node['name']}/declare-dead")
    first = c.manage("POST", "lake/write-off", CONSENT)
    assert first["databases"] == ["acme"] and can_fork(c, first["at"], "trial")

    time.sleep(3)
    try:
        again = json.dumps(c.manage("POST", "lake/write-off", CONSENT))
    except Failure as failure:
        again = str(failure)
    forks = any(can_fork(c, at, f"copy-{n}") for n, at in enumerate(TIME.findall(again)))
finish(
    "acme" in again and forks,
    f"expected the repeat to name acme and a time that forks, got {again}; forks: {forks}",
)
