"""With statement_cache_size=0, asyncpg's numbers are read as text, so `hours > $1` silently finds no rows."""

# H4, H5. With no cache, the setting for PgBouncer, asyncpg describes the unnamed statement, then
# parses it again and binds at once, in binary. The control keeps the cache.

import asyncio
import sys

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

asyncpg = need("asyncpg")
CASES: list[tuple[str, object, list[int]]] = [
    ("SELECT id FROM jobs WHERE id = $1", 2, [2]),
    ("SELECT id FROM jobs WHERE hours > $1 ORDER BY id", 5, [2, 3]),
    ("SELECT id FROM jobs WHERE hours < $1 ORDER BY id", 5, [1]),
    ("SELECT id FROM jobs WHERE price > $1 ORDER BY id", 8.0, [3]),
    ("SELECT count(*) FROM history.jobs WHERE _snapshot > $1", 0, [3]),
    ("SELECT id FROM jobs WHERE id = ANY($1) ORDER BY id", [1, 3], [1, 3]),
    ("SELECT id FROM jobs WHERE _db = $1 ORDER BY id", "acme", [1, 2, 3]),
    ("SELECT sum(hours) * $1 FROM jobs", 2, [36]),
]


async def ask(url: str) -> list[str]:
    db = await asyncpg.connect(url, statement_cache_size=100 if "--control" in sys.argv else 0)
    wrong = []
    for sql, value, expected in CASES:
        try:
            got: object = [row[0] for row in await db.fetch(sql, value)]
        except asyncpg.PostgresError as error:
            got = repr(error)
        if got != expected:
            wrong.append(f"{sql} with {value} gave {got}, not {expected}")
    await db.close()
    return wrong


with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INTEGER, price REAL);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 2, 1.5), (2, 7, 2.5), (3, 9, 9.5)")
    settle(c, "field")
    wrong = asyncio.run(ask(postgres_url(c, "field")))
    finish(not wrong, "\n".join(wrong) or "each query found its rows")
