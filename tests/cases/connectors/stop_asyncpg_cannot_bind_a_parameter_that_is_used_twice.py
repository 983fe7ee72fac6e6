"""asyncpg can't bind a number to a parameter that stands beside both a REAL and an INTEGER column."""

# H4. The two uses give two types, planning fails, and every parameter of the statement is then
# described as text. PostgreSQL takes the first use's type. The control uses two parameters.

import asyncio

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

SQL = f"SELECT id FROM jobs WHERE hours > $1 OR visits > {'$2' if CONTROL else '$1'}"


async def bound(url: str) -> object:
    asyncpg = need("asyncpg")
    db = await asyncpg.connect(url)
    try:
        return [row[0] for row in await db.fetch(SQL, *[8] * (1 + CONTROL))]
    except asyncpg.DataError as error:
        return error
    finally:
        await db.close()


with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours REAL, visits INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 9.5, 1), (2, 1.5, 1)")
    settle(c, "field")
    got = asyncio.run(bound(postgres_url(c, "field")))
    finish(got == [1], f"expected [1], and got {got}")
