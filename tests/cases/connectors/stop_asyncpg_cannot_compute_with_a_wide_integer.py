"""asyncpg's `at - $1` and `coalesce(at, $1)` fail on a TIMESTAMP column of nanoseconds."""

# H4. The parameter is described as numeric and so the result as a double, which the integer doesn't
# fit, or else the statement is "stale" for ever. 0.3.0 answered. The control declares INTEGER.

import asyncio

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

AT = 1_700_000_000_123_456_789
CASES = [("opened - $1", 1, AT - 1), ("opened - $1", AT - 8, 8), ("coalesce(opened, $1)", 0, AT)]


async def mistakes(url: str) -> list[str]:
    asyncpg = need("asyncpg")
    db, wrong = await asyncpg.connect(url), []
    for value, bound, expected in CASES:
        try:
            got = await db.fetchval(f"SELECT {value} FROM jobs", bound)
        except asyncpg.PostgresError as error:
            got = str(error)[:50]
        wrong += [f"{value}: {got}"] * (got != expected)
    await db.close()
    return wrong


with cluster() as c:
    declared = "INTEGER" if CONTROL else "EPOCH"
    c.publish("field", 1, f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, opened {declared});")
    c.create("acme", "field")
    c.rows("acme", f"INSERT INTO jobs VALUES (1, {AT})")
    settle(c, "field")
    wrong = asyncio.run(mistakes(postgres_url(c, "field")))
    finish(not wrong, f"expected exact integers, got {wrong or 'those'}")
