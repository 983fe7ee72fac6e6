"""After a RIGHT JOIN on a name, an export's view compares that name with the next table's without its collation or type."""

# In the control the joins are LEFT ones.

import sys

from harness import finish
from schemas_kit import workspace

SIDE = "LEFT" if "--control" in sys.argv else "RIGHT"
FIRST = """CREATE TABLE invites(email TEXT COLLATE NOCASE, site INTEGER, cost TEXT);
    CREATE TABLE users(email TEXT COLLATE NOCASE, site INTEGER); CREATE TABLE mails(email TEXT, site TEXT)"""
RETYPE = "ALTER TABLE invites ALTER COLUMN cost TO cost INTEGER;"
VIEWS = [
    f"SELECT cost FROM invites {SIDE} JOIN users USING ({key}) JOIN mails USING ({key}) WHERE cost = 7"
    for key in ("email", "site")
]

with workspace(FIRST) as w:
    w.write(
        "INSERT INTO invites VALUES ('ann@x', 1, '007')",
        "INSERT INTO users VALUES ('ann@x', 1)",
        "INSERT INTO mails VALUES ('Ann@x', '01')",
    )
    w.publish(RETYPE + "".join(f"CREATE VIEW v{n} AS {sql};" for n, sql in enumerate(VIEWS)))
    wrong = w.views_that_differ(VIEWS)
    finish(not wrong, "\n".join(wrong))
