"""asyncpg can't bind a number to `avg(n) > $1`, `$1::numeric` or `round(x, $1)`."""

# H4. asyncpg has each statement described before it binds. analytics/src/postgres/extended.rs:182
# calls a parameter text if its numeric has no fixed scale, and :190 plans with NULL for each value,
# which some functions refuse, and which gives `round` another type than any real value does.
# psycopg, which is the control, runs all of these.

import asyncio
from decimal import Decimal

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

asyncpg, psycopg = need("asyncpg"), need("psycopg")
CASES: list[tuple[str, object, object]] = [
    ("SELECT count(*) FROM jobs HAVING avg(hours) > $1", 1.25, 2),
    ("SELECT count(*) FROM jobs WHERE hours / 2.0 > $1", 0.75, 1),
    ("SELECT count(*) FROM jobs WHERE price > $1::numeric", Decimal("1.5"), 1),
    ("SELECT round(max(price)::numeric, $1) FROM jobs", 1, 2.5),
    ("SELECT count(*) FROM generate_series(1, $1::bigint)", 3, 3),
    ("SELECT string_agg(hours::text, $1 ORDER BY hours) FROM jobs", "-", "1-2"),
]


async def ask(url: str, sql: str, value: object) -> object:
    if CONTROL:
        with psycopg.connect(url, cursor_factory=psycopg.RawCursor) as connection:
            return connection.execute(sql, [value]).fetchone()[0]
    connection = await asyncpg.connect(url)
    try:
        return await connection.fetchval(sql, value)
    except (asyncpg.PostgresError, asyncpg.DataError) as error:
        return str(error)
    finally:
        await connection.close()


with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INTEGER, price REAL);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 1, 1.25), (2, 2, 2.51)")
    settle(c, "field")
    url = postgres_url(c, "field")
    got = [(sql, want, asyncio.run(ask(url, sql, value))) for sql, value, want in CASES]
    wrong = [f"{sql}: expected {want}, got {it}" for sql, want, it in got if it != want]
    finish(not wrong, "\n".join(wrong) or "every answer is PostgreSQL's")
