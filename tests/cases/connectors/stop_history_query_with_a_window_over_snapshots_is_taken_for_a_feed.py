"""A query of history that compares `lag(…) OVER (ORDER BY _snapshot)` with a column gets PAST_RETENTION."""

# H5, E2. It has no bound on `_snapshot`, but any alias whose expression mentions that column is taken
# for it. One release that added a default is enough, for ever. The control sorts by `_lsn`.

import sys

from harness import Failure, cluster, finish

BY = "_lsn" if "--control" in sys.argv else "_snapshot, _lsn"
QUERIES = {
    f"""SELECT id, price FROM (SELECT id, price, state,
        lag(price) OVER (PARTITION BY _db_id, id ORDER BY {BY}) AS was FROM history.jobs) h
        WHERE was > price AND state = 'open'""": [[1, 7]],
    f"""SELECT h.id, s.label FROM (SELECT id, (array_agg(state ORDER BY {BY} DESC))[1] AS state
        FROM history.jobs GROUP BY id) h JOIN states s ON s.name = h.state""": [[1, "Open"]],
}

with cluster("--lakes", 1) as c:
    c.publish(
        "field",
        1,
        """CREATE TABLE jobs(id INTEGER PRIMARY KEY, price INT);
           CREATE TABLE states(name TEXT PRIMARY KEY, label TEXT);""",
    )
    c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN state TEXT DEFAULT 'open';")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO states VALUES ('open', 'Open')")
    c.rows("acme", "INSERT INTO jobs(id, price) VALUES (1, 10)")
    c.rows("acme", "UPDATE jobs SET price = 7")
    wrong = []
    for sql, expected in QUERIES.items():
        try:
            got: object = c.lake("field", sql)
        except Failure as failure:
            got = failure
        wrong += [f"expected {expected}, got {got}"] * (got != expected)
    finish(not wrong, "\n".join(wrong) or "each is answered")
