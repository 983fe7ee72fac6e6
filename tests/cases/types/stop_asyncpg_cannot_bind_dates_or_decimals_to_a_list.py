"""asyncpg can't bind dates, times or decimals to `= ANY($1)`, and a cast to an array of them is refused.

H23: a parameter may be an array.
"""

import asyncio
from datetime import date, datetime
from decimal import Decimal

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

LISTS = [
    ("due", "date", [date(2027, 1, 5), date(2020, 1, 1)]),
    ("at", "timestamp", [datetime(2027, 1, 5, 14, 3)]),
    ("amount", "numeric", [Decimal("19.99"), Decimal("0.125")]),
    ("rate", "numeric", [Decimal("0.1"), Decimal(7)]),
]


async def found_at(url: str) -> list[int]:
    connection = await need("asyncpg").connect(url)
    found = [
        await connection.fetchval(
            f"SELECT sum(id) FROM bills WHERE {column} = ANY($1{cast})", items
        )
        for column, of, items in LISTS
        for cast in ("", f"::{of}[]")
    ]
    await connection.close()
    return found


with cluster("--lakes", 1) as c:
    columns = "due DATE, at DATETIME, amount DECIMAL(12,2), rate DECIMAL"
    c.publish("field", 1, f"CREATE TABLE bills(id INTEGER PRIMARY KEY, {columns})")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO bills VALUES (1, '2027-01-05', '2027-01-05T14:03:00Z', 19.99, 0.1)")
    c.rows("acme", "INSERT INTO bills VALUES (2, '2027-01-06', '2027-01-05 14:04:00', 0.13, 0.2)")
    settle(c, "field")
    found = asyncio.run(found_at(postgres_url(c, "field")))
    finish(found == [1] * 8, f"the lists found {found}")
