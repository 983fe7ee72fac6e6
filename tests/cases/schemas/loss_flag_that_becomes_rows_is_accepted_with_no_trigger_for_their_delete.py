"""A flag that became rows is dropped with no trigger that passes their delete back, so an older client's save undoes a revocation.

Promise: schema-changes.md: publishing refuses a release that "drops the original, and no triggers pass writes from
the copy back to it" (V15, V17).

`--control` adds that trigger.
"""

import sys

from harness import Failure, cluster, finish

CONTROL = "--control" in sys.argv

EXPAND = """CREATE TABLE roles(user INTEGER REFERENCES users ON DELETE CASCADE, role TEXT, PRIMARY KEY(user, role));
INSERT INTO roles SELECT id, 'admin' FROM users WHERE is_admin;
CREATE TRIGGER a AFTER INSERT ON users WHEN new.is_admin BEGIN INSERT OR IGNORE INTO roles VALUES (new.id, 'admin'); END;
CREATE TRIGGER b AFTER UPDATE OF is_admin ON users BEGIN
  DELETE FROM roles WHERE user = new.id AND role = 'admin' AND NOT new.is_admin;
  INSERT OR IGNORE INTO roles SELECT new.id, 'admin' WHERE new.is_admin; END;
CREATE TRIGGER c AFTER INSERT ON roles WHEN new.role = 'admin' BEGIN UPDATE users SET is_admin = 1 WHERE id = new.user; END;"""
if CONTROL:
    EXPAND += """CREATE TRIGGER d AFTER DELETE ON roles WHEN old.role = 'admin'
    BEGIN UPDATE users SET is_admin = 0 WHERE id = old.user; END;"""

with cluster() as c:
    c.publish(
        "team",
        1,
        "CREATE TABLE users(id INTEGER PRIMARY KEY, name TEXT, is_admin BOOLEAN NOT NULL DEFAULT 0)",
    )
    c.create("acme", "team")
    c.rows("acme", "INSERT INTO users VALUES (1, 'Ann', 1)")
    c.publish("team", 2, EXPAND)
    try:
        c.publish(
            "team",
            3,
            "".join(f"DROP TRIGGER IF EXISTS {it}; " for it in "abcd")
            + "ALTER TABLE users DROP is_admin",
        )
    except Failure as failure:
        finish(not CONTROL, f"refused: {failure.message}")
    c.rows("acme/schema/3", "DELETE FROM roles")
    [[flag]] = c.rows("acme/schema/1", "SELECT is_admin FROM users")
    c.rows("acme/schema/1", f"UPDATE users SET name = 'Anne', is_admin = {flag}")
    roles = c.rows("acme/schema/3", "SELECT role FROM roles")
    finish(
        roles == [],
        f"the role was revoked, the older client read {flag} and saved it, and the roles are {roles}",
    )
