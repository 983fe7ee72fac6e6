"""If a table's drop is withdrawn and released again, a change of parents' keys deletes or swaps its rows.

Version 2 drops `notes`, and is withdrawn. The corrected release drops it again. Version 1 is live and still uses
it. A newer client then swaps two crews' codes, and version 1 finds each note under the other crew. It deletes a
crew and gives that code to another, and the living crew's note is deleted. This database never took version 2.

Promise: V7, and docs/schema-changes.md: children in a dropped table "follow a change of that key".

Cause: `App::dropped_since` in crates/schema/src/keys/dropped.rs also counts the withdrawn version's drop. So the
foreign key is listed twice, and `Fates::settle` applies each change of a parent's key twice.

With --control the withdrawn version doesn't drop the table.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

SCHEMA = """CREATE TABLE crews(code TEXT PRIMARY KEY, name TEXT);
CREATE TABLE notes(crew TEXT NOT NULL REFERENCES crews ON UPDATE CASCADE, body TEXT);"""
SWAP = """BEGIN; UPDATE crews SET code = 'spare' WHERE code = 'a';
UPDATE crews SET code = 'a' WHERE code = 'b'; UPDATE crews SET code = 'b' WHERE code = 'spare'; COMMIT;"""
TAKE = """BEGIN; DELETE FROM crews WHERE code = 'c';
UPDATE crews SET code = 'c' WHERE code = 'd'; COMMIT;"""
NOTES = "SELECT name, body FROM crews LEFT JOIN notes ON crew = code ORDER BY name"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme", "canary")
    shop.write(
        "acme",
        "INSERT INTO crews VALUES ('a', 'Ann'), ('b', 'Bob'), ('c', 'Cy'), ('d', 'Dee')",
        "INSERT INTO notes SELECT code, 'about ' || name FROM crews",
    )
    shop.publish("CREATE TABLE oops(n);" + ("" if IS_CONTROL else "DROP TABLE notes;"), ["canary"])
    shop.withdraw()
    shop.publish("DROP TABLE notes;")
    for script in (SWAP, TAKE):
        c.cli("sql", "acme", script).check_returncode()
    notes = c.rows("acme/schema/1", NOTES)
finish(all(body == f"about {name}" for name, body in notes), f"version 1 reads {notes}")
