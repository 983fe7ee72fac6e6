"""A listener that gets the token of a new database of the same name resumes from the deleted one's cursor."""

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
    stream = events(c.url, "/db/acme/changes", "0", token)
    _, own, last = next(stream), next(stream), next(stream)
    assert next(events(c.url, "/db/acme/changes", own[1], token)) == last
    try:
        finish(False, f"it went on with {next(events(c.url, '/db/acme/changes', cursor, token))}")
    except Failure as failure:
        finish(failure.code == "PAST_RETENTION", f"the cursor is refused with {failure}")
