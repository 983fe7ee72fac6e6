"""With a database's own token, ids are plain LSNs and a read's position is a cursor, even if the name was used before."""

from harness import Failure, cluster, finish
from streams_kit import events, last_lsn

with cluster("--auth") as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    for _ in range(9):
        c.rows("acme", "INSERT INTO jobs DEFAULT VALUES")
    c.manage("DELETE", "databases/acme")
    c.create("acme", "field")
    for history in (False, True):
        token = c.manage("POST", "tokens", {"db": "acme", "history": history})["token"]
        read_at = last_lsn(c, "acme")
        c.rows("acme", "INSERT INTO jobs DEFAULT VALUES")
        try:
            _, given, _ = next(events(c.url, "/db/acme/changes", str(read_at), token))
        except Failure as failure:
            finish(False, f"a fresh position is refused with {failure}")
        assert given == str(read_at + 1), given
    finish(True, "both tokens listened from a read's position")
