"""A release that deletes rows from a table with a DELETE trigger holds memory for each row."""

# L1. The trigger spares every row, so that no changes are held and only the statement's own memory
# shows. The nodes restart after the load, whose peak would hide it. The control matches no row.

import sys
import tempfile
from pathlib import Path

from harness import cluster, finish
from nodes import find, peak_mib
from stress_kit import count_to

BATCHES, ROWS = 36, 250_000
CACHE_MIB, BUDGET_MIB, SLACK_MIB = 16, 32, 32
ALLOWED_MIB = CACHE_MIB + BUDGET_MIB + SLACK_MIB
SETTINGS = ["--page-cache", f"{CACHE_MIB}MiB", "--set", f'edge.query_memory = "{BUDGET_MIB} MiB"']
SCHEMA = """CREATE TABLE t(id INTEGER PRIMARY KEY, b);
CREATE TRIGGER spare BEFORE DELETE ON t BEGIN SELECT RAISE(IGNORE); END;"""
COUNT = "SELECT count(*) FROM t"

with tempfile.TemporaryDirectory() as scratch:
    with cluster("--lakes", 1, *SETTINGS, folder=Path(scratch)) as c:
        c.publish("field", 1, SCHEMA)
        c.create("big", "field")
        for _ in range(BATCHES):
            c.rows("big", count_to(ROWS) + "INSERT INTO t(b) SELECT 1 FROM n", patience=90)
    with cluster("--lakes", 1, *SETTINGS, folder=Path(scratch)) as c:
        rows = c.rows("big", COUNT, patience=90)
        edges = find(c, "edge")
        before = list(map(peak_mib, edges))
        c.publish("field", 2, f"DELETE FROM t WHERE b = {2 if '--control' in sys.argv else 1};")
        assert c.rows("big/schema/2", COUNT, patience=90) == rows
        growth = max(peak_mib(edge) - peak for edge, peak in zip(edges, before, strict=True))
finish(
    growth <= ALLOWED_MIB,
    f"expected the release to add at most {ALLOWED_MIB} MiB to an edge's peak, got {growth}",
)
