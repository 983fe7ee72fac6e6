"""Beside a DATETIME or untyped column of integers, asyncpg's `c / $1` is no integer division."""

# H4, H5. The parameter is described as numeric, so 3600 arrives as a decimal, and a GROUP BY of
# hours has a group for each row. 0.3.0 gave the literal's answer. The control declares INTEGER.

import asyncio

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import Rows, cluster, finish

SQL = "SELECT opened / {}, count(*) FROM jobs GROUP BY 1 ORDER BY 1"


async def bound(url: str) -> Rows:
    db = await need("asyncpg").connect(url)
    try:
        return [list(row) for row in await db.fetch(SQL.format("$1"), 3600)]
    finally:
        await db.close()


with cluster() as c:
    declared = "INTEGER" if CONTROL else "EPOCH"
    c.publish("field", 1, f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, opened {declared});")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 1700000000), (2, 1700000500)")
    settle(c, "field")
    expected, got = c.lake("field", SQL.format(3600)), asyncio.run(bound(postgres_url(c, "field")))
    finish(got == expected, f"with the literal 3600: {expected}; with 3600 bound: {got}")
