"""After an import, older clients' searches of a moved table find the wrong rows, if the table has no `INTEGER PRIMARY KEY`.

Promise: an import passes its rows back, and the old table's search index is kept up (V7, V17, schema-changes.md). A fork is right.

`--control` deletes no row, so the rowids have no gap.
"""

import re
import sys

from harness import cluster, finish

EXPAND = (
    "CREATE TABLE memos(id TEXT PRIMARY KEY, body TEXT); INSERT INTO memos SELECT * FROM notes;"
    + "".join(
        f"""CREATE TRIGGER {a}_i AFTER INSERT ON {a} BEGIN INSERT OR IGNORE INTO {b} VALUES (new.id, new.body); END;
CREATE TRIGGER {a}_u AFTER UPDATE ON {a} BEGIN UPDATE {b} SET id = new.id, body = new.body WHERE id = old.id AND (id, body) IS NOT (new.id, new.body); END;
CREATE TRIGGER {a}_d AFTER DELETE ON {a} BEGIN DELETE FROM {b} WHERE id = old.id; END;"""
        for a, b in [("notes", "memos"), ("memos", "notes")]
    )
)
CONTRACT = (
    "".join(f"DROP TRIGGER {it};" for it in re.findall(r"TRIGGER (\w+)", EXPAND))
    + "DROP TABLE notes"
)
FIND = "SELECT notes.body FROM search('valve') JOIN notes ON notes.rowid = search.rowid"

with cluster() as c:
    c.publish(
        "pad",
        1,
        """CREATE TABLE notes(id TEXT PRIMARY KEY, body TEXT); CREATE VIRTUAL TABLE search USING fts5(body, content=notes);
CREATE TRIGGER si AFTER INSERT ON notes BEGIN INSERT INTO search(rowid, body) VALUES (new.rowid, new.body); END;
CREATE TRIGGER sd AFTER DELETE ON notes BEGIN INSERT INTO search(search, rowid, body) VALUES ('delete', old.rowid, old.body); END""",
    )
    c.create("acme", "pad")
    c.rows("acme", "INSERT INTO notes VALUES ('a', 'pump'), ('b', 'valve'), ('c', 'boiler')")
    if "--control" not in sys.argv:
        c.rows("acme", "DELETE FROM notes WHERE id = 'a'")
    c.publish("pad", 2, EXPAND)
    c.publish("pad", 3, CONTRACT)
    c.rows("acme/schema/3", "INSERT INTO memos VALUES ('d', 'drain')")
    file = c.folder / "acme.sqlite"
    c.cli("db", "export", "acme", file).check_returncode()
    c.cli(
        "db", "create", "copy", "--region", c.region, "--from", file, "--app", "pad"
    ).check_returncode()
    source, copy = (c.rows(f"{db}/schema/1", FIND) for db in ["acme", "copy"])
    finish(
        source == copy == [["valve"]],
        f"a search for 'valve' finds {source}, and {copy} in the import",
    )
