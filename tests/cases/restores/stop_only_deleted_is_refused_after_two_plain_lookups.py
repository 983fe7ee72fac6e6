"""`--only-deleted` is refused after a release that copies a customer's name and counts their jobs.

Promise: it is refused only if a deleted row's values depend on its table's other rows
(docs/support.md), and an error gives a true cause (E2). No row here bears on another of its table.
Cause: `differs_alone` in crates/history/src/replays.rs (1498f6be) deletes the living customers but
keeps their jobs. Their lookup then gives NULL, the rehearsal fails, and that counts as a difference.
0.4.0 passes. With --control the new column of jobs allows NULL.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

SCHEMA = """CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, customer REFERENCES customers ON DELETE CASCADE);"""
RELEASE = f"""ALTER TABLE jobs ADD billed_to TEXT {"" if IS_CONTROL else "NOT NULL"} DEFAULT '';
UPDATE jobs SET billed_to = (SELECT name FROM customers WHERE customers.id = jobs.customer);
ALTER TABLE customers ADD job_count INTEGER;
UPDATE customers SET job_count = (SELECT count(*) FROM jobs WHERE customer = customers.id);"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO customers VALUES (1, 'Ann'), (2, 'Bo'), (3, 'Cy')")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3)")
    before = moment()
    shop.write("acme", "DELETE FROM customers WHERE id = 2")
    shop.publish(RELEASE)
    assert shop.upgrades("acme")
    try:
        c.manage("POST", "history/acme/restore", {"at": before, "only_deleted": True})
    except Failure as failure:
        finish(False, f"the restore got {failure}")
    names = c.rows("acme", "SELECT billed_to FROM jobs ORDER BY id")
    finish(names == [["Ann"], ["Bo"], ["Cy"]], f"the jobs are billed to {names}")
