"""With a retention under a day, a repeat under an `Idempotency-Key` runs again after a recovery."""

# K1, and recovery.md: "a repeat of a request that had reached [the lake] gets OUTCOME_UNKNOWN and
# doesn't run again". The key's record is past the horizon by then, and compaction has had its turn.
# The control keeps the default retention.

import json
import sys
import time
import urllib.error
import urllib.request

from harness import DIRECT, Cluster, finish
from nodes import find, kill
from ops_kit import create, declare_dead, regions

BALANCE = "SELECT balance FROM accounts"
SHORT = [] if "--control" in sys.argv else ["--set", 'lake.retention = "20s"']


def charge(c: Cluster) -> int:
    requests = [{"type": "execute", "stmt": {"sql": "UPDATE accounts SET balance = balance - 10"}}]
    body = json.dumps({"requests": [*requests, {"type": "close"}]}).encode()
    request = urllib.request.Request(
        f"{c.url}/db/acme/v2/pipeline", body, {"Idempotency-Key": "invoice-17"}
    )
    try:
        with DIRECT.open(request, timeout=60) as reply:
            return int(reply.status)
    except urllib.error.HTTPError as error:
        return error.code


with regions(3, *SHORT) as c:
    c.publish("field", 1, "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INTEGER);")
    create(c, "acme", "eu-west")
    c.rows("acme", "INSERT INTO accounts VALUES (1, 100)")
    assert charge(c) == 200
    time.sleep(35)
    c.manage("POST", "lake/compact")
    assert charge(c) == 200 and c.lake("field", BALANCE) == [[90]]

    lost = find(c, "eu-west")
    kill(lost)
    declare_dead(c, lost)
    c.manage("POST", "lake/write-off", {"recover_to": ["us-east"], "switched_off": True})
    assert c.rows("acme", BALANCE) == [[90]]

    status, after = charge(c), c.rows("acme", BALANCE)
    finish(after == [[90]], f"expected the balance to stay 90, got status {status} and {after}")
