"""A client is shown indexes that its version lacks, misses those of its keys, or meets an internal name.

Each version must describe itself as stock SQLite does after that version's migrations.
"""

import sqlite3
from contextlib import closing

from harness import finish
from schemas_kit import workspace

VERSIONS = [
    """CREATE TABLE people(id TEXT PRIMARY KEY, nick TEXT, email TEXT UNIQUE, site INT);
    CREATE TABLE tags(name TEXT, person TEXT UNIQUE, PRIMARY KEY (name, person)) WITHOUT ROWID;
    CREATE TABLE notes(body); CREATE INDEX by_body ON notes(body); CREATE INDEX by_site ON people(site);""",
    """ALTER TABLE people ADD ticket TEXT DEFAULT 'T'; CREATE UNIQUE INDEX one_ticket ON people(site, ticket);
    CREATE INDEX by_email ON people(lower(email)) WHERE site; CREATE TABLE seen(id TEXT UNIQUE);
    CREATE TRIGGER note AFTER INSERT ON people BEGIN INSERT INTO seen VALUES (new.email); END;""",
    """ALTER TABLE people DROP nick; DROP INDEX by_site; DROP TABLE notes; ALTER TABLE tags RENAME TO labels;""",
]
INDEXES = "FROM sqlite_master t, pragma_index_list(t.name) l"
QUERIES = [
    "SELECT type, name, tbl_name, sql IS NULL FROM sqlite_master ORDER BY name",
    "SELECT count(*) FROM (SELECT * FROM sqlite_master WHERE rowid ORDER BY rowid)",
    "SELECT name FROM sqlite_master WHERE tbl_name = 'people' AND type = 'index' ORDER BY rowid",
    f"SELECT t.name, l.* {INDEXES} ORDER BY l.name",
    f"SELECT l.name, i.* {INDEXES}, pragma_index_xinfo(l.name) i ORDER BY 1, 2",
    *(f"PRAGMA index_info({it})" for it in ["one_ticket", "by_site", "by_body", "tags", "labels"]),
]

with workspace(VERSIONS[0]) as w, closing(sqlite3.connect(":memory:")) as stock:
    for sql in VERSIONS[1:]:
        w.publish(sql)
    w.write("INSERT INTO people VALUES ('p1', 'ann', 'a@example.com', 7)", version=1)
    faults = []
    for version, sql in enumerate(VERSIONS, 1):
        stock.executescript(sql)
        for query in QUERIES:
            got, expected = w.attempt(query, version), [list(row) for row in stock.execute(query)]
            if got != expected:
                faults.append(f"version {version}: {query} gave {got}, not {expected}")
    for sql, expected_end in [
        ("INSERT INTO people(id, site) VALUES ('p2', 7)", "people.site, people.ticket"),
        ("REPLACE INTO people(id, email) VALUES ('p3', 'b'), ('p4', 'c')", "[]"),
        ("DELETE FROM people WHERE id = 'p3'", "[]"),
        ("INSERT INTO people(id, email) VALUES ('p5', 'b')", "seen.id"),
    ]:
        if not (said := str(w.attempt(sql, 1))).endswith(expected_end):
            faults.append(f"{sql} got {said}")
finish(not faults, "; ".join(faults) or "each version sees its own schema")
