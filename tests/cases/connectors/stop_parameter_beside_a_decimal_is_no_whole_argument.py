"""With asyncpg, `SELECT left(kind, $1) FROM jobs WHERE cents > $1` is refused for the value 2."""

# H4, H5. The whole value is bound as a double, as a function's argument doesn't count as the
# parameter's first use. Each expected row is PostgreSQL's.

import asyncio

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

CASES = [
    ("SELECT left(kind, $1) FROM jobs WHERE cents > $1", [2], ("re",)),
    ("SELECT left(kind, $1) FROM jobs WHERE rate > $1", [2], ("re",)),
    ("SELECT right(kind, $1 + 1), id / $1 FROM jobs WHERE rate > $1", [2], ("air", 3)),
    ("SELECT substr(kind, $1) FROM jobs WHERE cents > $1", [5], ("ir",)),
    ("SELECT repeat(kind, $1) FROM jobs WHERE cents > $1", [1], ("repair",)),
    ("SELECT left(kind, $2) FROM jobs WHERE rate > $1 AND cents > $1 + $2", [2.25, 1], ("r",)),
    ("SELECT cents / $1 FROM jobs WHERE cents > $1", [2], (999.5,)),
]


async def wrong_answers(url: str) -> list[str]:
    asyncpg, wrong = need("asyncpg"), []
    db = await asyncpg.connect(url)
    for sql, values, expected in CASES:
        try:
            got: object = tuple(await db.fetchrow(sql, *values))
        except asyncpg.PostgresError as error:
            got = error
        wrong += [f"{sql}: PostgreSQL has {expected}, and the lake {got}"] * (got != expected)
    await db.close()
    return wrong


with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INT, kind TEXT, cents DECIMAL(10, 2), rate REAL);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (7, 'repair', 1999, 2.5)")
    settle(c, "field")
    wrong = asyncio.run(wrong_answers(postgres_url(c, "field")))
    finish(not wrong, "\n".join(wrong) or "each answer is PostgreSQL's")
