"""A release goes through an edge whose clock is two days fast, and a later one then deletes live rows."""

import time

from harness import cluster, finish
from nodes import find, through
from record_kit import wrong_clock

with cluster("--lakes", 1) as c:
    sound, _, fast = find(c, "edge")
    c = through(c, sound)
    c.publish("app", 1, "CREATE TABLE sessions(expires INTEGER)")
    c.create("acme", "app")
    c.rows("acme", "INSERT INTO sessions VALUES (unixepoch() + 86400)")
    with wrong_clock(c, fast, 2 * 86400):
        time.sleep(6)
        through(c, fast).publish("app", 2, "ALTER TABLE sessions ADD COLUMN note")
        c.publish("app", 3, "DELETE FROM sessions WHERE expires < unixepoch()")
        got = c.rows("acme/schema/3", "SELECT count(*) FROM sessions")
        finish(got == [[1]], f"expected the row that expires tomorrow, got {got}")
