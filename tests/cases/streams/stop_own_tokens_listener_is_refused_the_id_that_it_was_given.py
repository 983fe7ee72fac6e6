"""Under a reused name, a listener with the database's own token is refused the very id that it was given.

It happens once it has renewed its token while a record was waiting, and with one token that has
`history` while it catches up. No cursor of the earlier database is involved.
Promise: F1; CHANGELOG, "Resume with the id as it came".
With --control, the name is new.
"""

import sys
import time

from harness import Cluster, Failure, cluster, finish
from streams_kit import events


def token(c: Cluster) -> str:
    return str(c.manage("POST", "tokens", {"db": "acme", "history": True})["token"])


def resume(c: Cluster, given: str, key: str) -> str:
    try:
        next(events(c.url, "/db/acme/changes", given, key))
    except Failure as failure:
        return f"id {given} got {failure}"
    return "ok"


with cluster("--auth") as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    if "--control" not in sys.argv:
        c.create("acme", "field")
        for _ in range(9):
            c.rows("acme", "INSERT INTO jobs DEFAULT VALUES")
        c.manage("DELETE", "databases/acme")
    c.create("acme", "field")
    first: str = token(c)
    c.rows("acme", "INSERT INTO jobs DEFAULT VALUES")
    given: str = next(events(c.url, "/db/acme/changes", "0", first))[1]
    c.rows("acme", "INSERT INTO jobs DEFAULT VALUES")
    time.sleep(1.5)
    second: str = token(c)
    renewed: str = resume(c, given, second)
    same: str = resume(c, next(events(c.url, "/db/acme/changes", "0", second))[1], second)
    finish(renewed == same == "ok", f"with a renewed token: {renewed}. With one token: {same}")
