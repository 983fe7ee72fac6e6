"""A row's history loses all before a rebuild that renames the table first, if that changes its only value."""

# H6. Its other columns are NULL, so it shares no value with the table that was put aside. The control
# copies the value as it is.

import sys

from harness import finish
from schemas_kit import workspace

CREATE = "CREATE TABLE users(id INTEGER PRIMARY KEY, email, deleted_at)"
VALUE = "email" if "--control" in sys.argv else "lower(email)"

with workspace() as w:
    w.write(CREATE, "INSERT INTO users VALUES (1, 'a@x', NULL)", "UPDATE users SET email = 'Ann@x'")
    w.write("ALTER TABLE users RENAME TO old", CREATE)
    w.write(f"INSERT INTO users SELECT id, {VALUE}, deleted_at FROM old", "DROP TABLE old")
    reply = w.c.manage("GET", "history/acme/row?to=now&table=users&key=[1]")
    got = [change["op"] for change in reply["changes"]]
    finish(got[:2] == ["insert", "update"], f"expected its insert and update first, got {got}")
