"""A workspace whose upgrade to a new key has failed ends the app's stream at each delete from that table.

F4. The stream must end only where another row shares the released key of the one that goes.
"""

import random

from harness import cluster, finish
from rollouts_kit import Shop
from schemas_kit import rebuild
from streams_kit import Mirror

OLD = {"t": "(a INT, b INT)", "u": "(a INT, b INT PRIMARY KEY) WITHOUT ROWID"}
chance = random.Random(1)

with cluster() as c:
    shop = Shop(c, "".join(f"CREATE TABLE {it}{OLD[it]};" for it in OLD), "acme")
    for table in OLD:
        shop.write("acme", f"INSERT INTO {table} VALUES (0, -1), (0, -2)")
    shop.publish(";".join(rebuild(it, "(a INT PRIMARY KEY, b INT)", "a, b") for it in OLD))
    assert not shop.upgrades("acme")
    mirror, cursor = Mirror(), shop.query("SELECT * FROM t")["snapshot"]
    for start in (1, 41, 81):
        for n in range(start, start + 40):
            table, end = chance.choice("tu"), chance.choice(["min", "max"])
            one = f"WHERE b = (SELECT {end}(b) FROM {table} WHERE b > 0)"
            key = "NULL" if table == "t" and n % 5 == 0 else n
            insert, delete = f"INSERT INTO {table} VALUES ({key}, {n})", f"DELETE FROM {table}"
            again = [insert, f"{delete} WHERE b = {n}", insert]
            others = [[f"{delete} {one}"], [f"UPDATE {table} SET a = {key} {one}"]]
            shop.write("acme", *chance.choice([[insert], again, *others]))
        if not (events := shop.events(cursor)):
            finish(False, "the stream has ended")
        for event in events:
            mirror.apply(event)
            cursor = event["snapshot"]
        for table in OLD:
            home = sorted(c.rows("acme", f"SELECT a, b FROM {table} WHERE b > 0"), key=repr)
            if (held := mirror.rows(table, "a", "b")) != home:
                finish(False, f"the consumer has {held}, and the home {home}")
    for table in OLD:
        cursor = shop.query("SELECT * FROM t")["snapshot"]
        shop.write(
            "acme", f"INSERT INTO {table} VALUES (0, -3)", f"DELETE FROM {table} WHERE b = -1"
        )
        if shop.events(cursor) is not None:
            finish(False, "a delete was sent with a key that other rows still have")
    finish(True, "each delete was sent by the released key")
