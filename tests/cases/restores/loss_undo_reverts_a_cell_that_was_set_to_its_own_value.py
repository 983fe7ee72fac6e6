"""`--undo-upgrade` reverts a cell that a client has since set to the value that it already had.

A release sets every price to 0. A client makes one job free on purpose, and only adds a note to another.

Promise: docs/schema-changes.md: "No later write is lost".

Cause: a record has each changed row whole, and not the columns that were assigned. So the two writes look alike.
The undo must then be refused, and do what the operator chooses.
"""

from harness import cluster, finish
from rollouts_kit import Shop

WRITES = {"free": "price = 0, note = 'seen'", "noted": "note = 'seen'"}

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price, note)", *WRITES)
    for db in WRITES:
        shop.write(db, "INSERT INTO jobs VALUES (1, 900, NULL)")
    shop.publish("UPDATE jobs SET price = 0")
    prices, histories = [], []
    for db, assigned in WRITES.items():
        shop.write(db, f"UPDATE jobs SET {assigned}")
        changes = c.manage("GET", f"history/{db}/row?table=jobs&rowid=1&to=now")["changes"]
        histories.append([(it["op"], it["values"], it["changed"]) for it in changes])
        said = c.cli("db", "restore", db, "--undo-upgrade", 2).stderr
        assert c.rows(db, "SELECT price FROM jobs") == [[0]], said
        assert "--keep-saved" in said and "--accept saved" in said, said
        choice = ["--keep-saved"] if db == "free" else ["--accept", "saved"]
        c.cli("db", "restore", db, "--undo-upgrade", 2, *choice).check_returncode()
        prices += c.rows(db, "SELECT price FROM jobs")[0]
finish(prices == [0, 900], f"the prices are {prices}, after these histories: {histories}")
