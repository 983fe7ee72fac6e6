"""asyncpg is told `text` for `generate_series($1::date, …)`, `done = ANY($1)` and `to_timestamp($1)`."""

# H4. The control binds in a plain place.

import asyncio
from datetime import date

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

asyncpg = need("asyncpg")
DAY = date(2026, 1, 2)
QUERIES = [
    ("SELECT count(*) FROM generate_series($1::date, $2::date, '1 day') d", DAY, DAY),
    ("SELECT count(*) FROM jobs WHERE done = ANY($1)", [True]),
    ("SELECT count(*) FROM jobs WHERE opened::timestamptz > to_timestamp($1)", 1700000000),
    ("SELECT count(*) FROM jobs WHERE to_timestamp('20260102') = to_timestamp($1)", 20260102),
]
if CONTROL:
    QUERIES = [("SELECT count(*) FROM jobs WHERE opened::date = $1", DAY)]


async def failures(url: str) -> list[str]:
    connection, found = await asyncpg.connect(url), []
    for sql, *values in QUERIES:
        try:
            if (got := await connection.fetchval(sql, *values)) != 1:
                found.append(f"{sql}: {got}")
        except asyncpg.PostgresError as error:
            found.append(f"{sql}: {error}")
    await connection.close()
    return found


with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(opened TEXT, done BOOLEAN);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES ('2026-01-02 10:00', 1)")
    settle(c, "field")
    found = asyncio.run(failures(postgres_url(c, "field")))
    finish(not found, "; ".join(found) or "each was answered")
