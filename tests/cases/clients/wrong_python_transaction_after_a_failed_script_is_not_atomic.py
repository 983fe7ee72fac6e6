"""After a script fails between BEGIN and COMMIT, Python's next transaction commits its first write."""

# T1, T2, P2. `executescript` sends [batch, get_autocommit, close]. A step fails, so its COMMIT is
# skipped, and `get_autocommit` says false, though the `close` then rolls the transaction back.
# hrana/src/http.rs (`end_failed_commit`) corrects that only for an unconditional COMMIT. So the
# client sends no BEGIN for its next block. With --plain the step fails on a plain constraint, which
# 0.3.0 gets wrong too. Without it, a trigger's RAISE(ROLLBACK) fails it, which 0.3.0 got right.

import sys

from clients_kit import AUTOCOMMIT, CLOSE, RealPythonClient, python_client
from edge_kit import Stream
from harness import Json, cluster, finish

name = "'c'" if "--control" in sys.argv else "'a'" if "--plain" in sys.argv else "''"
SCRIPT = ["BEGIN;", f"INSERT INTO accounts VALUES ({name}, 0);", "COMMIT;"]

with cluster("--lakes", 1) as c:
    c.create("acme")
    Stream(c, "acme").must(
        "CREATE TABLE accounts(name UNIQUE, balance CHECK (balance >= 0))",
        "CREATE TRIGGER named BEFORE INSERT ON accounts WHEN new.name = '' "
        "BEGIN SELECT RAISE(ROLLBACK, 'no name'); END",
        "INSERT INTO accounts VALUES ('a', 50), ('b', 0)",
    )
    client = python_client(c, "acme")
    if isinstance(client, RealPythonClient):
        client.connection.executescript(" ".join(SCRIPT))
    else:
        steps: list[Json] = [
            {"stmt": {"sql": sql}, "condition": {"type": "ok", "step": n - 1} if n else None}
            for n, sql in enumerate(SCRIPT)
        ]
        _, state, _ = client.send([{"type": "batch", "batch": {"steps": steps}}, AUTOCOMMIT, CLOSE])
        client.in_transaction = not state["is_autocommit"]

    overdrawn = client.block(
        "UPDATE accounts SET balance = balance + 100 WHERE name = 'b'",
        "UPDATE accounts SET balance = balance - 100 WHERE name = 'a'",
    )
    assert "CHECK" in str(overdrawn), overdrawn
    got = c.rows("acme", "SELECT balance FROM accounts WHERE name < 'c' ORDER BY name")
    finish(got == [[50], [0]], f"expected [[50], [0]] after a transfer that failed, got {got}")
