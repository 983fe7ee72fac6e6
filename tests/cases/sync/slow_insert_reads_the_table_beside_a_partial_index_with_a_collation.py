"""Each insert on a phone reads the whole table, if it has a unique index on `(email COLLATE NOCASE) WHERE ...`.

In 0.4.0 the cost doesn't grow with the table. A pull replays the inserts at the same cost.
Cause: a trigger looks for the row that an insert clashes with, and Turso searches no index whose collation is not its column's.

With --control, the index has no collation.
"""

import time

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

KEY: str = "email" if CONTROL else "email COLLATE NOCASE"
SCHEMA = f"""CREATE TABLE users(id INTEGER PRIMARY KEY, email TEXT, deleted_at);
CREATE UNIQUE INDEX by_email ON users({KEY}) WHERE deleted_at IS NULL"""

with cluster() as c:
    c.publish("app", 1, SCHEMA)
    took: list[float] = []
    for rows in 100, 50_000:
        db = f"db{rows}"
        c.create(db, "app")
        c.rows(
            db,
            f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows}) "
            "INSERT INTO users(email) SELECT i || '@x' FROM n",
        )
        phone = Phone(c, TURSO_JS, f"{db}/schema/1", db)
        phone.sql("SELECT count(*) FROM users")
        start = time.monotonic()
        phone.sql("INSERT INTO users(email) VALUES " + ", ".join(f"('n{n}')" for n in range(300)))
        took.append(time.monotonic() - start)
    finish(
        took[1] < 10 * took[0],
        f"300 inserts took {took[0]:.2f} s beside 100 rows, {took[1]:.2f} s beside 50,000",
    )
