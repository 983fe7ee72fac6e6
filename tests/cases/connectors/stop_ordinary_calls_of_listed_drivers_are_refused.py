"""asyncpg's copy_from_query with an argument, and its Cursor.forward, are refused."""

# H4, E2. asyncpg writes an argument as '1'::"pg_catalog"."int8", and forward() sends MOVE. The control
# leaves out the argument, and fetches in place of the move.

import asyncio
import io
import sys
from typing import Any

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

asyncpg = need("asyncpg")
is_control = "--control" in sys.argv


async def copy(db: Any) -> None:
    bound = (
        ["SELECT id FROM jobs WHERE id > 1"]
        if is_control
        else ["SELECT id FROM jobs WHERE id > $1", 1]
    )
    await db.copy_from_query(*bound, output=io.BytesIO())


async def forward(db: Any) -> None:
    async with db.transaction():
        cursor = await db.cursor("SELECT id FROM jobs")
        await (cursor.fetch(1) if is_control else cursor.forward(1))


async def ask(url: str) -> list[str]:
    db, refused = await asyncpg.connect(url), []
    for call in [copy, forward]:
        try:
            await call(db)
        except asyncpg.PostgresError as error:
            refused.append(f"{call.__name__}: {error}")
    await db.close()
    return refused


with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1), (2)")
    settle(c, "field")
    refused = asyncio.run(ask(postgres_url(c, "field")))
    finish(not refused, f"{len(refused)} calls were refused: {refused}")
