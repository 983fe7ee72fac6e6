"""A release that is staged for one database makes analysts' queries of a generated column fail.

Promise: ST6 and H21. Analysts keep the released columns during a stage, with the homes' values.
Cause: `definition` in crates/analytics/src/computed/scratch.rs puts the staged version's
new columns into a table that is STRICT by the released version, where DATETIME is no type. Views
over the table fail too. 0.4.0 answers, by the old formula. With --control the new column is TEXT.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop
from schemas_kit import rebuild

FIRST = "(id INTEGER PRIMARY KEY, net INTEGER, gross INTEGER AS (net * 119 / 100)) STRICT"
SECOND = f"""(id INTEGER PRIMARY KEY, net INTEGER, gross INTEGER AS (net * 121 / 100),
    due {"TEXT" if IS_CONTROL else "DATETIME"})"""

with cluster() as c:
    shop = Shop(c, f"CREATE TABLE bills{FIRST};", "acme", "bolt")
    shop.write("bolt", "INSERT INTO bills VALUES (1, 100)")
    shop.publish(rebuild("bills", SECOND, "id, net"), ["acme"])
    assert shop.upgrades("acme")
    try:
        rows = shop.query("SELECT gross FROM bills WHERE _db = 'bolt'")["rows"]
    except Failure as failure:
        finish(False, f"a query of a database outside the stage got {failure}")
    finish(rows == [[119]], f"analysts get {rows}")
