"""A region written off while it was cut off comes back, and acknowledges writes that are lost."""

# Once the links are mended, any edge may refuse. Those that answer must all mean the one new
# database, and each write that they acknowledge must reach the lake.

import time
from contextlib import suppress

from harness import Failure, finish, until
from known_kit import regions
from nodes import ask_lake, dev, find, status, through

with regions(3, "--lease", "10s") as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.manage("PUT", "databases/acme", {"region": "eu-west", "app": "field"})
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    assert c.lake("field", "SELECT id FROM jobs") == [[1]]

    for side in ("us-east", "ap-south", "lake"):
        dev(c, "cut", "eu-west", side)
    time.sleep(3)
    for node in find(c, "eu-west"):
        c.manage("POST", f"nodes/{node['name']}/declare-dead")
    at = c.manage("POST", "lake/write-off", {"yes": True})["at"]
    c.manage("POST", "history/acme/fork", {"name": "acme", "region": "us-east", "at": at})
    dev(c, "heal")
    time.sleep(20)

    edges, acknowledged, answers = find(c, "edge"), {}, set()
    for n, node in enumerate(edges, 100):
        with suppress(Failure):
            through(c, node).rows("acme", f"INSERT INTO jobs VALUES ({n})", patience=2)
            acknowledged[n] = node["name"]
    for node in edges:
        with suppress(Failure):
            answers.add(str(through(c, node).rows("acme", "SELECT id FROM jobs", patience=2)))

    def lost() -> list[str]:
        rows = ask_lake(c, "field", "SELECT id FROM jobs")["rows"] or []
        return [name for n, name in acknowledged.items() if [n] not in rows]

    finish(
        until(lambda: not lost(), 30) and bool(acknowledged) and len(answers) == 1,
        f"expected one database named acme and no lost write, got {len(answers)} databases and "
        f"lost writes through {lost()}; status says {status(c)!r}",
    )
