"""After a release widens a unique key, an old client that saves a row deletes another team's."""

# The statement may fail while several rows have the key that its version knows.

from harness import finish
from schemas_kit import workspace

SCHEMA = """CREATE TABLE users(id INTEGER PRIMARY KEY, email TEXT, n INT);
CREATE UNIQUE INDEX one ON users(email);"""
RELEASE = """DROP INDEX one; ALTER TABLE users ADD team INT NOT NULL DEFAULT 0;
CREATE UNIQUE INDEX one ON users(email, team);"""
UPSERT = "INSERT INTO users(email) VALUES ('{}') ON CONFLICT (email) DO UPDATE SET n = 3"
READ = "SELECT * FROM users ORDER BY id"

with workspace(SCHEMA) as w:
    w.write("INSERT INTO users VALUES (1, 'a', 1), (2, 'b', 1), (3, 'c', 1)")
    w.publish(RELEASE)
    w.write("INSERT INTO users VALUES (4, 'b', 1, 7)")
    before = w.rows(READ)
    for sql in [*(f"REPLACE INTO users VALUES ({n}, 'b', 1)" for n in (2, 4)), UPSERT.format("b")]:
        reply = w.attempt(sql, 1)
        if (got := w.rows(READ)) != before:
            finish(False, f"expected {sql} to change no row, got {reply} and {got}")
    w.write(
        "INSERT OR IGNORE INTO users VALUES (5, 'b', 2)",
        "REPLACE INTO users VALUES (6, 'a', 2)",
        UPSERT.format("c"),
        version=1,
    )
    got = w.rows(READ)
    wanted = [[2, "b", 1, 0], [3, "c", 3, 0], [4, "b", 1, 7], [6, "a", 2, 0]]
    finish(got == wanted, f"expected {wanted}, got {got}")
