"""With asyncpg, `SELECT left(kind, $1) FROM jobs WHERE cents > $1` is refused for the value 2."""

# H4, H5. The whole value is bound as a double, as a function's argument doesn't count as the
# parameter's first use. The control binds two parameters.

import asyncio

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

SQL = f"SELECT left(kind, $1) FROM jobs WHERE cents > ${1 + CONTROL}"


async def bound(url: str) -> str:
    asyncpg = need("asyncpg")
    db = await asyncpg.connect(url)
    try:
        return str(await db.fetchval(SQL, *[2] * (1 + CONTROL)))
    except asyncpg.PostgresError as error:
        return str(error)
    finally:
        await db.close()


with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(kind TEXT, cents DECIMAL(10, 2));")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES ('repair', 1999)")
    settle(c, "field")
    got = asyncio.run(bound(postgres_url(c, "field")))
    finish(got == "re", f"PostgreSQL has 're', and the lake {got}")
