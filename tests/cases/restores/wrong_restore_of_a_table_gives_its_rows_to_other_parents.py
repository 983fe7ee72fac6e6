"""`--table` put children under other parents, past a left-out or withdrawn release that swapped the parents' keys.

Promise: docs/support.md: "An old row's children never go to a newer row." A database that never took the withdrawn
release must still be restored.
"""

from harness import cluster, finish
from rollouts_kit import Shop, moment

SCHEMA = """CREATE TABLE tags(code TEXT PRIMARY KEY, name TEXT);
CREATE TABLE links(job INTEGER PRIMARY KEY, tag TEXT REFERENCES tags ON UPDATE CASCADE);"""
SWAP = "UPDATE tags SET code = upper(code); UPDATE tags SET code = iif(code = 'A', 'b', 'a')"
TAGGED = "SELECT job, name FROM links JOIN tags ON code = tag ORDER BY 1"
HAD = [[10, "urgent"], [20, "paid"]]

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme", "spared")
    for db in ("acme", "spared"):
        shop.write(db, "INSERT INTO tags VALUES ('a', 'urgent'), ('b', 'paid')")
        shop.write(db, "INSERT INTO links VALUES (10, 'a'), (20, 'b')")
    links = [moment(), "--table", "links"]
    shop.publish(SWAP, ["acme"])
    assert shop.upgrades("acme")
    tries = [c.cli("db", "restore", "acme", *links, "--without-release", 2)]
    shop.withdraw()
    assert shop.upgrades("acme")
    tries.append(c.cli("db", "restore", "acme", *links))
    shop.write("spared", "DELETE FROM links")
    c.cli("db", "restore", "spared", *links).check_returncode()
    has = [c.rows(db, TAGGED) for db in ("acme", "spared")]
finish(
    has == [HAD, HAD] and all("other primary keys" in it.stderr for it in tries),
    f"the jobs had the tags {HAD}, and now have {has}",
)
