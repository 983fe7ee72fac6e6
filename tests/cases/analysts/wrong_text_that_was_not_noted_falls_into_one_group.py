"""Two texts that aren't UTF-8 are equal to analysts, if ingest didn't note them, as in 0.1.0."""

# A planted bug stands in for that version, so it needs a debug build.

import os
import tempfile
from pathlib import Path

from harness import Rows, cluster, finish, now

COUNT = "SELECT count(DISTINCT name) FROM customers"

with tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch, "cluster")
    os.environ["TIDEWATER_PLANT"] = "note-no-wide-values"
    with cluster(folder=folder) as c:
        c.publish("field", 1, "CREATE TABLE customers(name, note TEXT);")
        c.create("acme", "field")
        c.rows("acme", "INSERT INTO customers VALUES ('Meier', 'a' || char(65533))")
        before = now()
        for latin_1 in ("4dfc6c6c6572", "4df66c6c6572"):
            c.rows("acme", f"INSERT INTO customers(name) VALUES (CAST(x'{latin_1}' AS TEXT))")
        written = now()
        c.lake("field", "SELECT 1")
        c.manage("POST", "lake/compact")
    del os.environ["TIDEWATER_PLANT"]
    with cluster(folder=folder) as c:
        got: list[Rows] = [
            c.lake("field", COUNT),
            c.lake("field", COUNT, written),
            c.lake("field", "SELECT max(upper(note)) FROM customers"),
            c.lake("field", "SELECT max(upper(name)) FROM customers", before),
        ]
        expected = [[[3]], [[3]], [["A\ufffd"]], [["MEIER"]]]
        finish(got == expected, f"expected {expected}, got {got}")
