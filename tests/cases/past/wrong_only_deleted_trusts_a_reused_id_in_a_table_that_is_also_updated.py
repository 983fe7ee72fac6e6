"""`--only-deleted --without-release` gives children to a stranger, and skips keyless rows, if the release may also update their table."""

from harness import finish
from schemas_kit import Workspace, workspace

SCHEMA = """CREATE TABLE teams(id INTEGER PRIMARY KEY);
    CREATE TABLE users(id INTEGER PRIMARY KEY, login TEXT, team REFERENCES teams {clause});
    CREATE TABLE messages(owner REFERENCES users ON DELETE CASCADE);
    CREATE TABLE tags(name TEXT, team REFERENCES teams {clause}); {more}"""
TRIGGER = """CREATE TRIGGER clear AFTER DELETE ON teams BEGIN
    UPDATE users SET team = NULL; UPDATE tags SET team = NULL; END;"""
RELEASE = """DELETE FROM users WHERE id > 1; INSERT INTO users(login) VALUES ('x'), ('y');
    DELETE FROM tags; INSERT INTO tags(name) VALUES ('new'); {more}"""
# A clause, more of the schema, and more of the release.
WAYS = {
    "cascade": ("ON UPDATE CASCADE", "", ""),
    "null": ("ON DELETE SET NULL", "", ""),
    "trigger": ("", TRIGGER, ""),
    "update": ("", "", "UPDATE users SET login = upper(login); UPDATE tags SET team = NULL;"),
}

with workspace() as first:
    wrong = []
    for name, (clause, objects, statements) in WAYS.items():
        w = Workspace(first.c, SCHEMA.format(clause=clause, more=objects), name)
        w.write("INSERT INTO users(login) VALUES ('a'), ('b'), ('c')")
        w.write(
            "INSERT INTO messages SELECT id FROM users", "INSERT INTO tags(name) VALUES ('old')"
        )
        then = w.moment()
        w.publish(RELEASE.format(more=statements))
        w.write("DELETE FROM messages")
        w.restore_or_fail(then, only_deleted=True, without_releases=[2])
        got = [w.rows("SELECT owner FROM messages"), w.rows("SELECT name FROM tags ORDER BY 1")]
        if got != [[[1]], [["new"], ["old"]]]:
            wrong.append(f"{name}: {got}")
    finish(not wrong, f"expected only the first user's message, and both tags, got {wrong}")
