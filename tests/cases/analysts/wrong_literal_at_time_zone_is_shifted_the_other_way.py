"""`'2026-01-01 10:00' AT TIME ZONE 'Europe/Berlin'` gives 09:00 UTC, where PostgreSQL has 11:00."""

# H5. A bare literal is an instant, unlike a column's text. The control casts it to timestamptz.

from connectors_kit import CONTROL
from harness import Failure, cluster, finish

CAST = "::timestamptz" if CONTROL else ""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    got = []
    for literal in ("2026-01-01 10:00", "2026-01-01T10:00:00Z"):
        try:
            sql = f"SELECT ('{literal}'{CAST} AT TIME ZONE 'Europe/Berlin')::text"
            got.append(c.lake("field", sql)[0][0])
        except Failure as failure:
            got.append(str(failure))
    finish(got == ["2026-01-01 11:00:00"] * 2, f"PostgreSQL has 11:00 twice, and the lake {got}")
