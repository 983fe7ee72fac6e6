"""An import after a table was split leaves older clients NULLs if the file has the second part first, and a save then wipes the values.

Promise: each version reads what the others write, and "an import passes its rows back too" (V17, schema-changes.md).
`people` became `users` and `profiles`, with triggers both ways. The release creates `profiles` first, as tools that sort
by name do, so Tidewater's own export has that order. The import fills `profiles` first, and its trigger's
`UPDATE people SET bio` finds no row yet.

`--control` creates `users` first.
"""

import re
import sys

from harness import cluster, finish

USERS = "CREATE TABLE users(id INTEGER PRIMARY KEY, name TEXT);"
PROFILES = "CREATE TABLE profiles(id INTEGER PRIMARY KEY REFERENCES users(id) ON DELETE CASCADE, bio TEXT);"
EXPAND = (
    (USERS + PROFILES if "--control" in sys.argv else PROFILES + USERS)
    + """
INSERT INTO users SELECT id, name FROM people; INSERT INTO profiles SELECT id, bio FROM people;
CREATE TRIGGER oi AFTER INSERT ON people WHEN NOT EXISTS (SELECT 1 FROM users WHERE id = new.id)
BEGIN INSERT INTO users VALUES (new.id, new.name); INSERT INTO profiles VALUES (new.id, new.bio); END;
CREATE TRIGGER ou AFTER UPDATE ON people
BEGIN UPDATE users SET name = new.name WHERE id = new.id; UPDATE profiles SET bio = new.bio WHERE id = new.id; END;
CREATE TRIGGER od AFTER DELETE ON people BEGIN DELETE FROM profiles WHERE id = old.id; DELETE FROM users WHERE id = old.id; END;
CREATE TRIGGER ui AFTER INSERT ON users BEGIN INSERT OR IGNORE INTO people(id, name) VALUES (new.id, new.name); END;
CREATE TRIGGER uu AFTER UPDATE ON users BEGIN UPDATE people SET name = new.name WHERE id = new.id; END;
CREATE TRIGGER ud AFTER DELETE ON users BEGIN DELETE FROM people WHERE id = old.id; END;
CREATE TRIGGER pi AFTER INSERT ON profiles BEGIN UPDATE people SET bio = new.bio WHERE id = new.id; END;
CREATE TRIGGER pu AFTER UPDATE ON profiles BEGIN UPDATE people SET bio = new.bio WHERE id = new.id; END;
CREATE TRIGGER pd AFTER DELETE ON profiles BEGIN UPDATE people SET bio = NULL WHERE id = old.id; END;"""
)
CONTRACT = (
    "".join(f"DROP TRIGGER {it};" for it in re.findall(r"TRIGGER (\w+)", EXPAND))
    + "DROP TABLE people"
)

with cluster() as c:
    c.publish("crm", 1, "CREATE TABLE people(id INTEGER PRIMARY KEY, name TEXT, bio TEXT)")
    c.create("acme", "crm")
    c.rows("acme", "INSERT INTO people VALUES (1, 'Al', 'Plumber')")
    c.publish("crm", 2, EXPAND)
    c.publish("crm", 3, CONTRACT)
    c.rows("acme/schema/3", "INSERT INTO users VALUES (2, 'Bo')")
    file = c.folder / "acme.sqlite"
    c.cli("db", "export", "acme", file).check_returncode()
    c.cli(
        "db", "create", "copy", "--region", c.region, "--from", file, "--app", "crm"
    ).check_returncode()
    [[bio]] = c.rows("copy/schema/1", "SELECT bio FROM people WHERE id = 1")
    c.rows("copy/schema/1", "UPDATE people SET name = 'Alan' WHERE id = 1")
    [[left]] = c.rows("copy/schema/3", "SELECT bio FROM profiles WHERE id = 1")
    finish(
        bio == left == "Plumber",
        f"the older client read {bio!r}, and after it changed only the name the newest reads {left!r}",
    )
