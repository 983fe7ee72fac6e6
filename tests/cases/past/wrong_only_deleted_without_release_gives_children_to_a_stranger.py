"""`--only-deleted --without-release` gives a deleted row's children to the row that the release gave its id."""

from harness import finish
from schemas_kit import Workspace, workspace

SCHEMA = """CREATE TABLE users(id INTEGER PRIMARY KEY, login TEXT);
    CREATE TABLE messages(owner REFERENCES users ON DELETE CASCADE);"""
REUSE = "DELETE FROM users WHERE id > %d; INSERT INTO users(login) VALUES ('x'), ('y');"
# Each release, and the users that are still the same after it.
RELEASES = {
    "reused": (REUSE % 1, 1),
    "updated": (REUSE % 2 + "UPDATE users SET login = upper(login);", 2),
    "named": ("DELETE FROM users; INSERT INTO users VALUES (1, 'A'), (2, 'B'), (3, 'C');", 3),
}

with workspace() as first:
    for name, (release, same) in RELEASES.items():
        w = Workspace(first.c, SCHEMA, name)
        w.write("INSERT INTO users VALUES (1, 'a'), (2, 'b'), (3, 'c')")
        w.write("INSERT INTO messages SELECT id FROM users")
        then = w.moment()
        w.publish(release)
        w.write("DELETE FROM messages")
        tables = w.restore_or_fail(then, only_deleted=True, without_releases=[2])["tables"]
        got = (w.rows("SELECT max(owner) FROM messages"), sum(t.get("left_out", 0) for t in tables))
        if got != ([[same]], 2 * (3 - same)):
            finish(False, f"{name}: expected the messages up to {same} and a count, got {got}")
    finish(True, "no message went to a newer user")
