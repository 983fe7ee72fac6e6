"""An undo takes back one side of a transfer between two columns of a row, with no `partly`.

The control makes the same transfer in two statements.
"""

import sys

from harness import Failure, cluster, finish
from rollouts_kit import Shop

JOIN = "; UPDATE accounts SET " if "--control" in sys.argv else ", "
with cluster("--lakes", 1) as c:
    shop = Shop(
        c, "CREATE TABLE accounts(id INTEGER PRIMARY KEY, free INTEGER, held INTEGER);", "acme"
    )
    shop.write("acme", "INSERT INTO accounts VALUES (1, 100, 0)")
    shop.publish(f"UPDATE accounts SET free = free - 10{JOIN}held = held + 10;")
    assert shop.upgrades("acme")
    shop.write("acme", "UPDATE accounts SET held = held + 1")
    body = {"undo_upgrade": 2}
    try:
        c.manage("POST", "history/acme/restore", body)
    except Failure as failure:
        print(failure)
        if "partly" in failure.message:
            finish(True, "it has the doubt")
        c.manage("POST", "history/acme/restore", body | {"accept": ["saved"]})
    rows = c.rows("acme", "SELECT free, held FROM accounts")
finish(sum(rows[0]) == 101, f"an account with 101 in all now has {rows}")
