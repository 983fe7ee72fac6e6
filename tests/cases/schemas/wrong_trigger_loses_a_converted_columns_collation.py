"""For an older client's write, a trigger compares a converted NOCASE column as BINARY, so a guard lets the write through.

`look_up` turns `new.email` into a subquery, which has no collation. The control speaks version 2.
"""

import sys

from harness import Failure, cluster, finish

TABLES = """CREATE TABLE users(id INTEGER PRIMARY KEY, mail TEXT);
CREATE TABLE banned(address TEXT); INSERT INTO banned VALUES ('eve@example.com');"""
EXPAND = """ALTER TABLE users ADD COLUMN email TEXT COLLATE NOCASE; UPDATE users SET email = trim(mail);
CREATE TRIGGER email_added AFTER INSERT ON users WHEN new.email IS NULL
BEGIN UPDATE users SET email = trim(new.mail) WHERE id = new.id; END;
CREATE TRIGGER email_changed AFTER UPDATE OF mail ON users WHEN trim(new.mail) IS NOT new.email
BEGIN UPDATE users SET email = trim(new.mail) WHERE id = new.id; END;
CREATE TRIGGER mail_added AFTER INSERT ON users WHEN new.mail IS NULL
BEGIN UPDATE users SET mail = new.email WHERE id = new.id; END;
CREATE TRIGGER mail_changed AFTER UPDATE OF email ON users WHEN trim(new.mail) IS NOT new.email
BEGIN UPDATE users SET mail = new.email WHERE id = new.id; END;
CREATE TRIGGER guard AFTER UPDATE ON users WHEN new.email IN (SELECT address FROM banned)
BEGIN SELECT RAISE(ABORT, 'banned'); END;"""
with cluster("--lakes", 1) as c:
    c.publish("app", 1, TABLES)
    c.create("acme", "app")
    c.rows("acme", "INSERT INTO users VALUES (1, 'ann@example.com')")
    c.publish("app", 2, EXPAND)
    try:
        c.rows(
            f"acme/schema/{2 if '--control' in sys.argv else 1}",
            "UPDATE users SET mail = 'Eve@example.com'",
        )
    except Failure as failure:
        finish("banned" in failure.message, f"it was refused with {failure}")
    rows = c.rows("acme", "SELECT email FROM users")
finish(False, f"the guard let {rows} through")
