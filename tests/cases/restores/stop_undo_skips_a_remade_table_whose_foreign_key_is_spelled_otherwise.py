"""An undo brings back no row of a remade table if the same foreign key is spelled otherwise.

Promise: ST7. The old values go into a new table that "has the same type and foreign keys".
Cause: `wiped::Definition` compares the clauses word by word.
With --control the key is spelled as before.
"""

from doubts_kit import insist
from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

CUSTOMERS: str = "CREATE TABLE cust(id INTEGER PRIMARY KEY, name TEXT);"
JOBS: str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INT, cust INT REFERENCES cust(id));"
AS_A_TOOL_WRITES_IT: str = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INT, cust INT,
FOREIGN KEY (cust) REFERENCES cust(id));"""

with cluster() as c:
    shop = Shop(c, CUSTOMERS + JOBS, "acme")
    shop.write("acme", "INSERT INTO cust VALUES (1, 'Ann')", "INSERT INTO jobs VALUES (1, 50, 1)")
    shop.publish("DROP TABLE jobs;" + (JOBS if IS_CONTROL else AS_A_TOOL_WRITES_IT))
    assert shop.upgrades("acme")
    said = insist(c, "acme", "--undo-upgrade", 2, option="--accept later:2")
    rows: Rows = c.rows("acme", "SELECT * FROM jobs")
finish(rows == [[1, 50, 1]], f"expected [[1, 50, 1]], got {rows}: {said!r}")
