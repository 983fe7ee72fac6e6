"""`--only-deleted --without-release` doubles keyless rows, and brings back no child, if a trigger updated them in the release."""

# The release's DELETEs match nothing, and its INSERTs take new rowids. The control has no DELETE.

import sys

from doubts_kit import insist
from harness import finish
from schemas_kit import workspace

SCHEMA = """CREATE TABLE customers(id INTEGER PRIMARY KEY, name, owes);
    CREATE TABLE jobs(id INTEGER PRIMARY KEY, customer REFERENCES customers(id), cost);
    CREATE TABLE totals(name, amount);
    CREATE TRIGGER keep AFTER UPDATE OF cost ON jobs BEGIN
        UPDATE customers SET owes = owes + new.cost - old.cost WHERE id = new.customer;
        UPDATE totals SET amount = amount + new.cost - old.cost WHERE name = 'jobs';
    END;"""
CLEAN = "DELETE FROM customers WHERE name = 'demo'; DELETE FROM totals WHERE name = 'demo';"
RELEASE = """INSERT INTO customers(name) VALUES ('house'); INSERT INTO totals VALUES ('parts', 0);
    UPDATE jobs SET cost = cost * 100;"""

with workspace(SCHEMA) as w:
    w.write("INSERT INTO customers VALUES (1, 'ann', 5), (2, 'bob', 7)")
    w.write(
        "INSERT INTO jobs VALUES (1, 1, 5), (2, 2, 7)", "INSERT INTO totals VALUES ('jobs', 12)"
    )
    then = w.moment()
    w.publish(("" if "--control" in sys.argv else CLEAN) + RELEASE)
    w.write("DELETE FROM jobs")
    # The jobs come back with their old costs, while both totals keep the release's.
    option = "--accept follows:customers --accept follows:totals"
    insist(w.c, w.name, then, "--only-deleted", "--without-release", 2, option=option)
    jobs, totals = w.rows("SELECT id FROM jobs"), w.rows("SELECT * FROM totals WHERE name = 'jobs'")
    finish(
        jobs == [[1], [2]] and len(totals) == 1,
        f"expected both jobs and one total, got {jobs} and {totals}",
    )
