"""If a client has reordered rows since a bad release, `--undo-upgrade` gives them each other's old values.

An invoice's lines have the key (invoice, place). The release sets every price to 0. A client then removes the first
line and closes the gap, in one transaction. The undo gives each remaining line the price of the one before it, and
counts those as put back.

Promise: ST7, and docs/schema-changes.md: the undo "puts back the cells and rows" that the version changed, and lists
those that it leaves.

Cause: `Later::read` in crates/history/src/routes/restore/undo/later.rs takes a delete and an insert of one key in one
record for a REPLACE of the same row. A change of keys is logged like that too. Only the upgraded cell is compared,
and the release has made that equal in all rows.

With --control the client doesn't close the gap. A refusal passes, and so does a price that is left as it is.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA = """CREATE TABLE lines(invoice INTEGER, place INTEGER, item TEXT, price INTEGER,
  PRIMARY KEY (invoice, place))"""
PRICES = {"call-out": 50, "pump": 900, "washer": 2}
CLOSE_GAP = "" if IS_CONTROL else "UPDATE lines SET place = place - 1 WHERE invoice = 1;"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    for place, (item, price) in enumerate(PRICES.items(), 1):
        shop.write("acme", f"INSERT INTO lines VALUES (1, {place}, '{item}', {price})")
    shop.publish("UPDATE lines SET price = price / 1000", ["acme"])
    script = f"BEGIN; DELETE FROM lines WHERE place = 1; {CLOSE_GAP} COMMIT;"
    c.cli("sql", "acme", script).check_returncode()
    shop.withdraw()
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
    rows = c.rows("acme", "SELECT item, price FROM lines")
finish(
    all(price in (0, PRICES[item]) for item, price in rows),
    f"the prices were {PRICES}, and after the undo they are {rows}",
)
