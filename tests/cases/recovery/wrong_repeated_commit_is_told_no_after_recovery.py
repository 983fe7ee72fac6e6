"""After a lost region is recovered, a repeated COMMIT is told to run a committed transaction again."""

# E1, and apps.md: "send it again: CONFLICT means that it was not applied". The mark of a committed
# transaction is only in the side file (engine/src/side.rs:130), and a recovery carries over only
# idempotency keys (history/src/recover.rs:147). So why_ended (side.rs:137) gives CONFLICT, though the
# recovered database has the transaction. In the control, the region is restarted instead.

import sys

from edge_kit import Stream
from harness import Failure, finish
from known_kit import regions
from nodes import find, kill, start

BALANCE = "SELECT balance FROM accounts"

with regions(3, "--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INTEGER);")
    c.manage("PUT", "databases/acme", {"region": "eu-west", "app": "field"})
    c.rows("acme", "INSERT INTO accounts VALUES (1, 100)")
    s = Stream(c, "acme")
    s.must("BEGIN", "UPDATE accounts SET balance = balance - 10")
    baton = s.baton
    s.must("COMMIT")
    s.baton = baton  # the reply was lost
    assert c.lake("field", BALANCE) == [[90]]

    lost = find(c, "eu-west")
    kill(lost)
    if "--control" in sys.argv:
        start(c, lost)
    else:
        for node in lost:
            c.manage("POST", f"nodes/{node['name']}/declare-dead")
        c.manage("POST", "lake/write-off", {"recover_to": ["us-east"], "switched_off": True})
    assert c.rows("acme", BALANCE) == [[90]]

    (again,) = s.send("COMMIT")
    is_denied = isinstance(again, Failure) and again.code == "CONFLICT"
    finish(not is_denied, f"the transaction is applied, and its second COMMIT got {again!r}")
