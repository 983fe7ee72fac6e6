"""After a table is moved, the command that a restore prints for undoing it fails, as it has `--table 'NAME (dropped)'`.

Promise: a restore "prints how to undo it" (support.md).

`--control` leaves out the contracting release.
"""

import re
import shlex
import sys

from harness import cluster, finish, now

EXPAND = (
    "CREATE TABLE tasks(id INTEGER PRIMARY KEY, title TEXT); INSERT INTO tasks SELECT * FROM jobs;"
    + "".join(
        f"""CREATE TRIGGER {a}_i AFTER INSERT ON {a} BEGIN INSERT OR IGNORE INTO {b} VALUES (new.id, new.title); END;
CREATE TRIGGER {a}_u AFTER UPDATE ON {a} BEGIN UPDATE {b} SET title = new.title WHERE id = old.id; END;
CREATE TRIGGER {a}_d AFTER DELETE ON {a} BEGIN DELETE FROM {b} WHERE id = old.id; END;"""
        for a, b in [("jobs", "tasks"), ("tasks", "jobs")]
    )
)
CONTRACT = (
    "".join(f"DROP TRIGGER {it};" for it in re.findall(r"TRIGGER (\w+)", EXPAND))
    + "DROP TABLE jobs"
)

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)")
    c.create("acme", "field")
    c.publish("field", 2, EXPAND)
    c.publish("field", 3, "" if "--control" in sys.argv else CONTRACT)
    c.rows("acme/schema/3", "INSERT INTO tasks VALUES (1, 'Fix pump')")
    moment = now()
    c.rows("acme", "DELETE FROM tasks")
    restored = c.cli("db", "restore", "acme", moment, "--only-deleted")
    restored.check_returncode()
    [command] = re.findall(r": tidewater (db restore .*)", restored.stdout)
    undone = c.cli(*shlex.split(command))
    finish(
        undone.returncode == 0 and not c.rows("acme", "SELECT * FROM tasks"),
        f"`{command}` gave: {' '.join(undone.stderr.split())}",
    )
