"""A browser repeats a request whose connection breaks, and so applied a script that has `BEGIN` or a pragma twice.

Promise: docs/apps.md, a request is "applied wholly or not at all", and a page's write that has no key gets one.
This sends what the serverless driver's `exec` does, follows redirects, and repeats the last request as Chromium would.
A script that leaves its transaction open, even by failing, must still run as it does without a browser.

journal/bugs/browser-applies-a-write-twice.md has the cause.
"""

import json
from http.client import HTTPConnection
from urllib.parse import urljoin, urlsplit

from harness import Json, cluster, finish

ADD = "INSERT INTO payments VALUES (1);"
SCRIPTS = [
    f"BEGIN; {ADD} COMMIT",
    f"SAVEPOINT a; {ADD} RELEASE a",
    f"PRAGMA foreign_keys = OFF; {ADD}",
    f"BEGIN; ROLLBACK; {ADD}",
]


def post(url: str, script: str, baton: str | None = None) -> tuple[str, Json]:
    """Gives the URL that answered, and its reply."""
    requests = [{"type": "sequence", "sql": script}, {"type": "get_autocommit"}]
    parts, body = urlsplit(url), json.dumps({"baton": baton, "requests": requests})
    connection = HTTPConnection(parts.netloc.lstrip("@"))
    path = parts._replace(scheme="", netloc="").geturl()
    connection.request("POST", path, body, {"Origin": c.url})
    reply = connection.getresponse()
    if reply.status == 307:
        return post(urljoin(url, reply.headers["Location"]), script, baton)
    assert reply.status == 200, reply.read()
    return url, json.load(reply)


with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE payments(cents INT NOT NULL)")
    c.create("acme", "field")
    pipeline, counts = f"{c.url}/db/acme/v3/pipeline", []
    for script in SCRIPTS:
        url, first = post(pipeline, script)
        assert post(url, script)[1]["results"] == first["results"]
        counts.append(len(c.rows("acme", "DELETE FROM payments RETURNING 1")))

    _, reply = post(pipeline, f"BEGIN; {ADD} INSERT INTO payments VALUES (NULL); COMMIT")
    failure, state = reply["results"]
    assert "NOT NULL" in failure["error"]["message"] and not state["response"]["is_autocommit"]
    _, reply = post(f"{reply['base_url']}v3/pipeline", "COMMIT", reply["baton"])
    counts.append(len(c.rows("acme", "SELECT * FROM payments")))
    finish(set(counts) == {1}, f"the scripts were applied {counts} times")
