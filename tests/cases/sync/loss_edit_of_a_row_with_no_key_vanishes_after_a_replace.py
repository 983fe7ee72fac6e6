"""A phone's edit of its pushed row with no key vanishes with no error after a REPLACE.

Y1. Cause: a row that has replaced another has no recorded rowid, and another writer's REPLACE gives it a new one.
So where most of its values have changed, it is taken for deleted.

With --control, nothing is replaced.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

UPDATE = "UPDATE visits SET owner = 'bob', day = 2, hours = 2 WHERE site = 'mill'"
REPLACE = "REPLACE INTO visits VALUES ('mill', 'bob', 2, 2)"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE visits(site UNIQUE, owner, day, hours)")
    lost: list[str] = []
    for db in "phone", "office":
        c.create(db, "field")
        if db == "phone" and not CONTROL:
            c.rows(db, "INSERT INTO visits VALUES ('mill', 'cy', 0, 0)")
        phone = Phone(c, TURSO_JS, f"{db}/schema/1", db)
        phone.sql("REPLACE INTO visits VALUES ('mill', 'ann', 1, 1)")
        c.rows(db, "INSERT INTO visits(rowid, site) VALUES (50, 'yard')")
        phone.push()
        c.rows(db, REPLACE if db == "office" and not CONTROL else UPDATE)
        refusal = phone.refusal("UPDATE visits SET hours = 5", "push")
        if not refusal and not c.rows(db, "SELECT 1 FROM visits WHERE hours = 5"):
            lost.append(db)
    finish(not lost, f"the edit was lost after a REPLACE by: {lost}")
