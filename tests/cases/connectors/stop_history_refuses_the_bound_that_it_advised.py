"""For a quiet table that was given a default, the bound that a refusal advises is refused too."""

# The advice came from the table's own last change, but the log had expired further.

import re

from harness import Failure, cluster, finish, until

with cluster("--lakes", 1, "--retention", "10s") as c:

    def history(rest: str) -> object:
        try:
            return c.lake("field", f"SELECT n FROM history.{rest}")
        except Failure as failure:
            assert failure.code == "PAST_RETENTION", failure
            return failure.message

    def has_expired() -> bool:
        c.manage("POST", "lake/compact", {})
        return isinstance(history("last"), str)

    c.publish("field", 1, "CREATE TABLE jobs(n); CREATE TABLE last(n);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    assert history("jobs") == [[1]]
    c.publish("field", 2, "ALTER TABLE jobs ADD state DEFAULT 1")
    c.rows("acme", "INSERT INTO last VALUES (1)")
    assert until(has_expired, 60), "nothing expired"
    advice = re.findall(r"_snapshot > \d+|_time > '[^']+'", str(history("jobs")))
    assert len(advice) == 2, advice
    c.rows("acme", "INSERT INTO jobs(n) VALUES (2)")
    got = [history(f"jobs WHERE {bound}") for bound in advice]
    finish(got == [[[2]], [[2]]], f"{advice} gave {got}")
