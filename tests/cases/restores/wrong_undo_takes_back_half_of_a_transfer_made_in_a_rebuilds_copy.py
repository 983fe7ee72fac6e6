"""An undo takes back one side of a transfer, with no doubt, if the release made it in a rebuild's copy before the rename.

`treats_rows_alike` skips every statement whose table or column is new in the file, so the version seems to change nothing.
The control makes the same transfer in place, and gets the doubt.
"""

import sys

from harness import Failure, cluster, finish
from rollouts_kit import Shop

TABLE = "CREATE TABLE {}(id INTEGER PRIMARY KEY, balance INTEGER);"
TRANSFER = "UPDATE {0} SET balance = balance - 10 WHERE id = 1; UPDATE {0} SET balance = balance + 10 WHERE id = 2;"
RELEASE = TABLE.format("n") + "INSERT INTO n SELECT * FROM accounts;" + TRANSFER.format("n")
RELEASE += "DROP TABLE accounts; ALTER TABLE n RENAME TO accounts;"
with cluster("--lakes", 1) as c:
    shop = Shop(c, TABLE.format("accounts"), "acme")
    shop.write("acme", "INSERT INTO accounts VALUES (1, 100), (2, 0)")
    shop.publish(TRANSFER.format("accounts") if "--control" in sys.argv else RELEASE)
    assert shop.upgrades("acme")
    shop.write("acme", "UPDATE accounts SET balance = balance + 1 WHERE id = 2")
    try:
        c.manage("POST", "history/acme/restore", {"undo_upgrade": 2})
    except Failure as failure:
        finish("partly" in failure.message, f"refused with {str(failure)[:200]}")
    rows = c.rows("acme", "SELECT balance FROM accounts")
finish(
    sum(it[0] for it in rows) == 101, f"with no doubt, accounts that had 101 in all now have {rows}"
)
