"""psycopg's `id = ANY(%s)` with a list of UUIDs finds no row, even with a cast to text[], and `<> ALL` excludes none.

Promise H5. PostgreSQL finds the rows with the cast, and refuses the query without. A refusal passes.
With --control, the list has strings.
"""

import uuid

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
KEYS = [uuid.UUID(int=n * 2**120 + n) for n in (1, 2)]
WANTED = {"= ANY(%s)": [(0,)], "= ANY(%s::text[])": [(0,)], "<> ALL(%s::text[])": [(1,)]}

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, n INTEGER)")
    c.create("acme", "field")
    c.rows("acme", f"INSERT INTO jobs VALUES ('{KEYS[0]}', 0), ('{KEYS[1]}', 1)")
    settle(c, "field")
    wrong = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as pg:
        for test, key in ("= %t::text", KEYS[0]), ("= ANY(%s::text[])", [KEYS[0], None]):
            if (got := pg.execute(f"SELECT n FROM jobs WHERE id {test}", [key]).fetchall()) != [
                (0,)
            ]:
                wrong += [] if CONTROL else [f"the cast in {test} gave {got}"]
        for test, wanted in WANTED.items():
            keys = [str(KEYS[0]) if CONTROL else KEYS[0]]
            try:
                got = pg.execute(
                    f"SELECT n FROM jobs WHERE id {test} ORDER BY n", [keys]
                ).fetchall()
            except psycopg.Error:
                assert not CONTROL
                continue
            if got != wanted:
                wrong.append(f"{test} gave {got}, not {wanted}")
    finish(not wrong, "; ".join(wrong) or "each query was right or refused")
