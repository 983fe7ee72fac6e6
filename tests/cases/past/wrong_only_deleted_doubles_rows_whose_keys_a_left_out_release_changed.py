"""`--only-deleted --without-release` brings each row back beside itself, if the release changed its key."""

from harness import Failure, finish
from schemas_kit import Workspace, is_refusal, rebuild, workspace

USERS = "(id INTEGER PRIMARY KEY, login TEXT)"
SCHEMA = f"""CREATE TABLE users{USERS}; CREATE TABLE codes(code TEXT PRIMARY KEY, label);
    CREATE TABLE messages(owner REFERENCES users ON UPDATE CASCADE); CREATE TABLE notes(body);"""
SHIFT = "UPDATE users SET id = -id; UPDATE users SET id = 1 - id;"
COPY = "INSERT INTO users SELECT id + 100, login FROM users; DELETE FROM users WHERE id < 100;"
# Each release, and the table to restore.
REFUSED = {
    "moved": ("UPDATE users SET id = id + 100;", None),
    "text": ("UPDATE codes SET code = upper(code);", None),
    "copied": (COPY, None),
    "rebuilt": (rebuild("users", USERS, "id, login", "id + 100, login"), None),
    "children": (SHIFT, "messages"),
    "home": ("UPDATE users SET id = id + 100 WHERE login = 'changed';", None),
}
TAKEN = {
    "idle": ("UPDATE codes SET code = lower(code); DELETE FROM users WHERE id = 2;", None),
    "filtered": (
        rebuild("users", USERS, "id, login").replace("users;", "users WHERE id = 1;", 1),
        None,
    ),
    "beside": ("UPDATE users SET id = id + 100;", "notes"),
}
COUNT = """SELECT (SELECT count(*) FROM users), (SELECT count(*) FROM codes),
    (SELECT count(*) FROM messages), (SELECT count(*) FROM notes)"""

with workspace() as first:
    wrong = []
    for name, (release, table) in (REFUSED | TAKEN).items():
        w = Workspace(first.c, SCHEMA, name)
        w.write("INSERT INTO users VALUES (1, 'a'), (2, 'b')", "INSERT INTO codes VALUES ('x', 1)")
        w.write("INSERT INTO messages VALUES (2)", "INSERT INTO notes VALUES ('kept')")
        then = w.moment()
        w.write("DELETE FROM messages", "DELETE FROM notes")
        w.write("UPDATE users SET login = 'changed' WHERE id = 1")
        w.publish(release, retire_before=2)
        w.upgrade()
        expected = [[2, 1, 0, 0] if name in REFUSED else [2, 1, int(table is None), 1]]
        try:
            w.restore(then, only_deleted=True, without_releases=[2], table=table)
        except Failure as failure:
            if not (name in REFUSED and is_refusal(failure) and "db create" in str(failure)):
                wrong.append(f"{name}: {failure}")
        if (got := w.rows(COUNT)) != expected:
            wrong.append(f"{name}: {got}")
    finish(not wrong, f"expected a refusal just where a key was changed, got {wrong}")
