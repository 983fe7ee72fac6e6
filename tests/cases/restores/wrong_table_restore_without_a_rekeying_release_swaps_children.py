"""`--table` with `--without-release` puts back parents' old ids but not their children's, so jobs change owners.

The release swaps two customers' ids, and `ON UPDATE CASCADE` takes their jobs along. Restoring the customers
without it succeeds, and Ann's job is then Bob's.

Cause: `check_keys_are_kept` in crates/history/src/routes/restore/rekeyed.rs exempts the restored table.

Refusing the release or the restore passes too. With --control the release changes only the names.
"""

from harness import Failure, finish
from rollouts_kit import IS_CONTROL
from schemas_kit import is_refusal, workspace

SCHEMA = """CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, customer INT REFERENCES customers ON UPDATE CASCADE);"""
SWAP = "UPDATE customers SET id = id + 10; UPDATE customers SET id = 13 - id;"
RELEASE = "UPDATE customers SET name = upper(name);" if IS_CONTROL else SWAP
STATE = (
    "SELECT title, name FROM jobs LEFT JOIN customers ON customers.id = customer ORDER BY jobs.id"
)
IDS = "SELECT id FROM customers ORDER BY name"
RIGHT = [["Pump of Ann", "Ann"], ["Valve of Bob", "Bob"]]

with workspace(SCHEMA) as w:
    w.write(
        "INSERT INTO customers VALUES (1, 'Ann'), (2, 'Bob')",
        "INSERT INTO jobs VALUES (1, 'Pump of Ann', 1), (2, 'Valve of Bob', 2)",
    )
    then = w.moment()
    try:
        w.publish(RELEASE)
    except Failure as failure:
        is_safe = is_refusal(failure) and "customers" in failure.message and w.rows(STATE) == RIGHT
        finish(is_safe and not IS_CONTROL, f"the release got {failure}")
    w.upgrade()
    assert IS_CONTROL or (w.rows(STATE), w.rows(IDS)) == (RIGHT, [[2], [1]])

    before = w.rows(STATE)
    try:
        w.restore(then, table="customers", without_releases=[2])
    except Failure as failure:
        assert "the body is not" not in failure.message, failure
        is_safe = is_refusal(failure) and w.rows(STATE) == before
        finish(is_safe and not IS_CONTROL, f"the restore got {failure}")
    after = w.rows(STATE)
finish(after == RIGHT, f"the restore left the jobs with {after}")
