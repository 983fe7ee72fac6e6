"""After a release drops a child table and the key that it refers to, old clients' writes fail."""

from harness import finish
from schemas_kit import workspace

SCHEMA = """CREATE TABLE users(id INTEGER PRIMARY KEY, email TEXT);
CREATE UNIQUE INDEX one ON users(email);
CREATE TABLE posts(email TEXT REFERENCES users(email) ON DELETE CASCADE);"""
WRITES = [
    "INSERT INTO posts VALUES ('a')",
    "UPDATE users SET email = 'c' WHERE id = 2",
    "INSERT INTO users VALUES (3, 'a') ON CONFLICT (email) DO NOTHING",
    "DELETE FROM users WHERE id = 2",
]

with workspace(SCHEMA) as w:
    w.write("INSERT INTO users VALUES (1, 'a'), (2, 'b')")
    w.publish("DROP TABLE posts; DROP INDEX one;")
    got = [w.attempt(sql, 1) for sql in [*WRITES, "SELECT * FROM users"]]
    finish(got == [[], [], [], [], [[1, "a"]]], f"expected version 1 to go on writing, got {got}")
