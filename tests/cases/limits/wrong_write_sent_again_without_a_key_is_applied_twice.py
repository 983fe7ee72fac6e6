"""Go's client loses a reply, sends its statement again on a new WebSocket, and writes twice."""

# It does that unasked. This plays its part, through a relay that drops the first reply.

from guards_kit import WebSocket
from harness import Json, cluster, finish
from known_kit import relay


def insert(url: str) -> Json:
    client = WebSocket(url, "/db/acme/", "", "hrana1")
    client.request("open_stream", stream_id=1)
    return client.request("execute", stream_id=1, stmt={"sql": "INSERT INTO jobs VALUES (1)"})


with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id)")
    with relay(c, b"") as url:
        assert insert(url) == {"type": "closed"}
    told = insert(c.url)
    error = told.get("error", {})
    is_refused = error.get("code") == "READ_ONLY" and "https://" in error["message"]
    rows = c.rows("acme", "SELECT id FROM jobs")
    finish(is_refused and rows == [], f"expected READ_ONLY and no rows, got {told} and {rows}")
