"""With pg8000 or asyncpg, `SELECT id, hours = $1 FROM jobs` always fails: "cached plan must not change result type"."""

# H4, E2. A column with no alias is named by its text, which must be the one that was described.
# The control has an alias.

import asyncio
import sys

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

asyncpg = need("asyncpg")
ALIAS = "AS is_full" if "--control" in sys.argv else ""


async def ask(url: str) -> object:
    db = await asyncpg.connect(url)
    try:
        rows = await db.fetch(f"SELECT id, hours = $1 {ALIAS} FROM jobs ORDER BY 1", "8")
        return [list(row) for row in rows]
    except asyncpg.PostgresError as error:
        return str(error)
    finally:
        await db.close()


with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours NUMBER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 8), (2, 'n/a')")
    settle(c, "field")
    got = asyncio.run(ask(postgres_url(c, "field")))
    finish(got == [[1, True], [2, False]], f"expected two rows, got {got}")
