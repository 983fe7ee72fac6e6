"""A client that loses a reply and sends its statement again on a new WebSocket writes twice."""

# Go's client does that unasked. This plays its part, through a relay that drops the first reply.

from guards_kit import WebSocket
from harness import Json, cluster, finish
from known_kit import relay


def insert(url: str) -> Json:
    client = WebSocket(url, "/db/acme/", "")
    client.request("open_stream", stream_id=1)
    return client.request("execute", stream_id=1, stmt={"sql": "INSERT INTO jobs VALUES (1)"})


with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id)")
    with relay(c, b"") as url:
        assert insert(url) == {"type": "closed"}
    insert(c.url)
    rows = c.rows("acme", "SELECT id FROM jobs")
    finish(rows == [[1]], f"expected one row, got {rows}")
