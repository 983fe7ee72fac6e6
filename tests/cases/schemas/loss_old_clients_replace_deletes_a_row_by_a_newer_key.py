"""After a release adds a unique key, an old client's REPLACE deletes another row that shares it."""

# The statement may fail, as a plain insert would. Saving a row again must go on working.

from harness import finish
from schemas_kit import rebuild, workspace

TABLE = "(id INTEGER PRIMARY KEY, email TEXT, n INT)"
RELEASES = {
    "indexed": "CREATE UNIQUE INDEX one ON indexed(email);",
    "partial": "CREATE UNIQUE INDEX some ON partial(lower(email)) WHERE n > 0;",
    "beside": rebuild("beside", TABLE.replace("TEXT", "TEXT UNIQUE"), "id, email, n"),
    "named": rebuild("named", f"{TABLE[:-1]}, CONSTRAINT uq UNIQUE (email))", "id, email, n"),
    "stricter": "DROP INDEX exact; CREATE UNIQUE INDEX exact ON stricter(email COLLATE NOCASE);",
}
SCHEMA = "".join(f"CREATE TABLE {table}{TABLE};" for table in RELEASES)
HARMFUL = [
    "REPLACE INTO {} VALUES (3, '{}', 9)",
    "REPLACE INTO {} VALUES (2, '{}', 9)",
    "INSERT INTO {} VALUES (3, '{}', 9) ON CONFLICT DO UPDATE SET n = 9",
    "UPDATE OR REPLACE {} SET email = '{}' WHERE id = 2",
]

with workspace(SCHEMA + "CREATE UNIQUE INDEX exact ON stricter(email);") as w:
    w.write(*(f"INSERT INTO {table} VALUES (1, 'a', 1), (2, 'b', 1)" for table in RELEASES))
    w.publish("".join(RELEASES.values()))
    for table in RELEASES:
        w.write(
            f"REPLACE INTO {table} VALUES (1, 'a', 2)",
            f"INSERT INTO {table} VALUES (2, 'b', 2) ON CONFLICT DO UPDATE SET n = 2",
            version=1,
        )
        for harmful in HARMFUL:
            sql = harmful.format(table, "A" if table == "stricter" else "a")
            reply, got = w.attempt(sql, 1), w.rows(f"SELECT * FROM {table} ORDER BY id", 1)
            if got != [[1, "a", 2], [2, "b", 2]] or "UNIQUE" not in reply:
                finish(False, f"expected {sql} to fail and change no row, got {reply} and {got}")
        w.write(f"REPLACE INTO {table} VALUES (3, 'a', 3)", version=2)
        assert w.rows(f"SELECT id FROM {table} ORDER BY id") == [[2], [3]]
    finish(w.rows("PRAGMA integrity_check", 1) == [["ok"]], "expected sound indexes")
