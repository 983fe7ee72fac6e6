"""An insert with too few values for a retyped column's table is told of a table `__tw_new`.

Promise: T5. Its writer knows no such table. With --control no column is retyped.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

RETYPE: str = "ALTER TABLE jobs ALTER COLUMN cost TO cost TEXT"
WRITES: list[str] = [
    "INSERT INTO jobs(id, cost) VALUES (1)",
    "INSERT INTO jobs SELECT 1, 2, 3",
    "UPDATE jobs SET (id, cost) = (SELECT 1, 2, 3)",
]

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INTEGER)", "acme")
    shop.publish("CREATE TABLE other(x)" if IS_CONTROL else RETYPE)
    said: list[str] = []
    for sql in WRITES:
        for send in (lambda it: c.rows("acme/schema/2", it), shop.publish):
            try:
                send(sql)
            except Failure as failure:
                said.append(str(failure))
finish(len(said) == 6 and all("__tw" not in it for it in said), f"the errors are {said}")
