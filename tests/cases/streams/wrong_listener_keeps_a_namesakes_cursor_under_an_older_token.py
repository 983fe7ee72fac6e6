"""A deleted database's cursor leads on into a new one of its name, which passed it after its token was made."""

from harness import Failure, cluster, finish
from streams_kit import events, last_lsn

with cluster("--auth") as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    cursor = str(last_lsn(c, "acme"))
    c.manage("DELETE", "databases/acme")
    c.create("acme", "field")
    token = c.manage("POST", "tokens", {"db": "acme", "history": True})["token"]
    for job in (2, 3):
        c.rows("acme", f"INSERT INTO jobs VALUES ({job})")
    try:
        finish(False, f"it went on with {next(events(c.url, '/db/acme/changes', cursor, token))}")
    except Failure as failure:
        finish(failure.code == "PAST_RETENTION", f"the cursor is refused with {failure}")
