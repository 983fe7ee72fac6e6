"""A subquery's ORDER BY … OFFSET with no LIMIT skips other rows than the first, so totals are wrong."""

# H5, P5. The plan has no sort at all: the OFFSET skips whichever rows arrive first, so one snapshot
# can also give several answers. The control adds a LIMIT that no row reaches.

from connectors_kit import CONTROL, settle
from harness import cluster, finish
from nodes import ask_lake

LIMIT = "LIMIT 1000" if CONTROL else ""
SQL = f"SELECT sum(price) FROM (SELECT price FROM jobs ORDER BY hours DESC {LIMIT} OFFSET 10) rest"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INT, price INT);")
    for db in range(8):
        c.create(f"w{db}", "field")
        rows = ", ".join(f"({n}, {10 * n})" for n in range(db, 40, 8))
        c.rows(f"w{db}", f"INSERT INTO jobs(hours, price) VALUES {rows}")
    settle(c, "field")
    at, expected = ask_lake(c, "field", "SELECT 1")["snapshot"], sum(range(0, 300, 10))
    got = sorted({c.lake("field", SQL, at)[0][0] for _ in range(30)})
    finish(got == [expected], f"all but the ten longest jobs cost {expected}; snapshot {at}: {got}")
