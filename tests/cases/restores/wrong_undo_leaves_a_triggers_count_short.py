"""An undo brings a job back but leaves the count that triggers keep, so it says 2 for 3 jobs, and lists nothing.

The release deletes one job, and a client adds one, so the count has its old value again by chance.
docs/schema-changes.md: an undo puts back what the version changed, "also through triggers and cascades".

Refusing the undo, or writing nothing and listing the row, passes too. With --control no client adds a job.
"""

from harness import Failure, finish
from rollouts_kit import IS_CONTROL
from schemas_kit import is_refusal, workspace

SCHEMA = """CREATE TABLE customers(id INTEGER PRIMARY KEY, booked INT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, customer INT, state TEXT);
CREATE TRIGGER added AFTER INSERT ON jobs
BEGIN UPDATE customers SET booked = booked + 1 WHERE id = new.customer; END;
CREATE TRIGGER removed AFTER DELETE ON jobs
BEGIN UPDATE customers SET booked = booked - 1 WHERE id = old.customer; END;"""
STATE = "SELECT booked, (SELECT count(*) FROM jobs) FROM customers"
JOBS = 2 if IS_CONTROL else 3

with workspace(SCHEMA) as w:
    w.write(
        "INSERT INTO customers VALUES (1, 0)",
        "INSERT INTO jobs VALUES (1, 1, 'done'), (2, 1, 'open')",
    )
    w.publish("DELETE FROM jobs WHERE state = 'done';")
    w.upgrade()
    if not IS_CONTROL:
        w.write("INSERT INTO jobs VALUES (3, 1, 'open')")
    assert w.rows(STATE) == [[JOBS - 1, JOBS - 1]]

    before = w.rows(STATE)
    try:
        reply = w.c.manage("POST", "history/acme/restore", {"undo_upgrade": 2})
    except Failure as failure:
        assert "the body is not" not in failure.message, failure
        is_safe = is_refusal(failure) and w.rows(STATE) == before
        finish(is_safe and not IS_CONTROL, f"the undo got {failure}")
    after = w.rows(STATE)
    if after == before and reply.get("left"):
        finish(not IS_CONTROL, "the undo wrote nothing, and listed what it left")
[[count, jobs]] = after
finish(count == jobs == JOBS, f"after the undo the count is {count}, for {jobs} of {JOBS} jobs")
