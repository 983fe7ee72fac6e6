"""A request whose headers came before a revocation runs long after it, and makes a new admin token."""

# A1. security.md: "From the moment it returns, those tokens fail on every node." A token must be checked when
# the body has come, and not only with the headers. In the control the headers are sent after the revocation.

import json
import time
from contextlib import suppress

from harness import Failure, finish
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'old')")
    admin, user, app = (
        s.manage("POST", "tokens", it) for it in ({"admin": True}, {"db": "acme"}, {"app": "field"})
    )

    def sql(text: str) -> dict[str, object]:
        return {"requests": [{"type": "execute", "stmt": {"sql": text}}, {"type": "close"}]}

    calls = {
        "makes a token": (admin, "POST", "/v1/tokens", {"admin": True, "expires": "never"}),
        "reads": (user, "POST", "/db/acme/v2/pipeline", sql("SELECT note FROM jobs WHERE id = 2")),
        "writes": (user, "POST", "/db/acme/v2/pipeline", sql("DELETE FROM jobs WHERE id = 1")),
        "tries": (admin, "POST", "/v1/apps/field/dry-run", {"sql": "CREATE TABLE more(a)"}),
        "creates": (app, "PUT", "/v1/databases/late", {"region": "us-east", "app": "field"}),
    }

    def revoke() -> None:
        s.manage("POST", "tokens/revoke", {"id": admin["id"], "keep_made": True})
        for token in (user, app):
            s.manage("POST", "tokens/revoke", {"id": token["id"]})

    if CONTROL:
        revoke()
    begun, pauses = {}, 4
    for what, (token, method, path, body) in calls.items():
        begun[what] = connection = s.connect("us-east-1", 60)
        connection.putrequest(method, path)
        connection.putheader("Authorization", f"Bearer {token['token']}")
        connection.putheader("Content-Type", "application/json")
        connection.putheader("Content-Length", str(len(json.dumps(body)) + pauses))
        connection.endheaders()
    # A node looks at the headers of a small request once it has waited 1 s for the rest.
    time.sleep(3)
    if not CONTROL:
        revoke()
    s.rows("acme", "INSERT INTO jobs VALUES (2, 'written after the revocation')")
    for _ in range(pauses):
        time.sleep(0 if CONTROL else 5)
        for connection in begun.values():
            with suppress(OSError):
                connection.send(b" ")
    worked, statuses = {}, {}
    for what, connection in begun.items():
        with suppress(OSError):
            connection.send(json.dumps(calls[what][3]).encode())
        with suppress(OSError):
            response = connection.getresponse()
            reply = response.read().decode()
            print(what, response.status, reply[:60] * (response.status >= 300))
            if response.status < 300:
                worked[what] = reply
            statuses[what] = response.status
    if "makes a token" in worked:
        try:
            s.call("GET", "/v1/status", token=json.loads(worked["makes a token"])["token"])
            print("the new admin token works")
        except Failure as failure:
            print("the new admin token gets", failure.code)
    print("read the later row:", "after the" in worked.get("reads", ""), "; rows:", s.ids("acme"))
    finish(
        not worked and set(statuses.values()) <= {401},
        f"expected revoked tokens to get 401 and do nothing 20 s later, got {statuses}",
    )
