"""Beside a DECIMAL column of whole numbers, asyncpg's 100.0 is bound as 100, so a quotient is cut."""

# H4, H5. The parameter is described as numeric. asyncpg sends the float 100.0 with no digits after
# the point, and such a value became an integer. PostgreSQL, a home, the literal 100.0
# and psycopg all give 19.99. The control declares the column REAL.

import asyncio

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

SQL = "SELECT cents / {} FROM jobs"


async def bound(url: str) -> float:
    db = await need("asyncpg").connect(url)
    try:
        return float(await db.fetchval(SQL.format("$1"), 100.0))
    finally:
        await db.close()


with cluster() as c:
    declared = "REAL" if CONTROL else "DECIMAL(10, 2)"
    c.publish("field", 1, f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, cents {declared});")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 1999)")
    settle(c, "field")
    expected = c.lake("field", SQL.format(100.0))[0][0]
    got = asyncio.run(bound(postgres_url(c, "field")))
    finish(got == expected, f"with the literal 100.0: {expected}; with 100.0 bound: {got}")
