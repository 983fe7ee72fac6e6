"""With asyncpg, `SELECT id / $1 FROM jobs WHERE cents > $1` gives 1.5 for 3 / 2."""

# H4, H5. A whole value became a fraction in every use of its parameter, if one use
# is beside a DECIMAL or REAL column. `left(kind, $1)` is then refused. PostgreSQL and the literal 2
# give 1. The control binds two parameters.

import asyncio

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

SQL = f"SELECT id / $1 FROM jobs WHERE cents > ${1 + CONTROL}"


async def bound(url: str) -> float:
    db = await need("asyncpg").connect(url)
    try:
        return float(await db.fetchval(SQL, *[2] * (1 + CONTROL)))
    finally:
        await db.close()


with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cents DECIMAL(10, 2));")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (3, 1999)")
    settle(c, "field")
    got = asyncio.run(bound(postgres_url(c, "field")))
    finish(got == 1, f"PostgreSQL has 1, and the lake {got}")
