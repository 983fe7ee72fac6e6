"""Iceberg's readers get the right times from a file whose typed columns are too large to be kept from its load.

The node makes each row group's piece again when it is read. That must have the bytes that it had within the whole appendix.
"""

from datetime import datetime, timedelta

from harness import cluster, finish
from stress_kit import count_to
from user_kit import iceberg_column

ROWS, STEP, TIMES = 300_000, 25_000, ("a", "b", "c", "d", "e")
EPOCH = datetime(1970, 1, 1)

with cluster("--lakes", 1) as c:
    columns = ", ".join(f"{it} DATETIME" for it in TIMES)
    schema = f"CREATE TABLE visits(id INTEGER PRIMARY KEY, {columns}); PRAGMA time_unit = 'milliseconds';"
    c.publish("field", 1, schema)
    c.create("acme", "field")
    values = ", ".join(len(TIMES) * ["1700000000000 + abs(random() % 40000000000)"])
    for at in range(0, ROWS, STEP):
        c.rows("acme", f"{count_to(STEP)} REPLACE INTO visits SELECT {at} + i, {values} FROM n")
    got = iceberg_column(c, "field", "visits", "c") or []
    total = sum(
        n * ((it - EPOCH) // timedelta(milliseconds=1) % 1000003) for n, it in enumerate(got, 1)
    )
    [[expected]] = c.rows("acme", "SELECT sum(id * (c % 1000003)) FROM visits")
    finish(
        total == expected, f"expected a checksum of {expected}, got {total} from {len(got)} rows"
    )
