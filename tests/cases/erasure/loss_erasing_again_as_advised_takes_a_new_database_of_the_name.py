"""An erasure that fails with OUTCOME_UNKNOWN says "erase it again", and doing so destroys another database.

docs/erasing.md: an erasure that can't reach a node fails with OUTCOME_UNKNOWN. By then it has deleted the
database and freed its name, which the error doesn't say. `post` in crates/history/src/erase.rs advises to
erase "it" again once the node is back, and gives no id. `plan_erasure` in crates/control/src/erasure.rs
then picks the last database of that name, so a customer who has signed up since loses everything for good.

The advice must name the id, or the repeat must spare the new database. With --control, no node is down.
"""

import re

import nodes
from erasure_kit import CONTROL, JOBS
from harness import Failure, cluster, finish

with cluster() as c:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    first = c.manage("GET", "databases/acme")["id"]
    away = [] if CONTROL else nodes.find(c, "edge")[-1:]
    nodes.kill(away)
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'of the customer who left')")
    erased = c.cli("db", "erase", "acme", "--yes")

    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'of a new customer')")
    nodes.start(c, away)
    c.cli("status", "--wait", 30)
    if erased.returncode and "again" in erased.stderr:
        names_id = re.search(rf"\b{first}\b", erased.stderr)
        c.cli("db", "erase", "acme", "--yes", *(["--id", first] if names_id else []))
    try:
        rows = c.rows("acme", "SELECT note FROM jobs")
    except Failure as failure:
        finish(
            False, f"the advice was: {erased.stderr.strip()}\nThe new database now gets {failure}"
        )
    finish(rows == [["of a new customer"]], f"the new database has {rows}")
