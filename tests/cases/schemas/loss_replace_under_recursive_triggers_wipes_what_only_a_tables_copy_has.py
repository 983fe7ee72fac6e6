"""With `PRAGMA recursive_triggers`, an older client's `REPLACE` of a row wipes the columns and children that only its table's copy has.

Promise: its `REPLACE` does to newer columns and tables what its `UPDATE` would (V4, schema-changes.md). Clients that use `REPLACE`
beside a search index or a total turn that pragma on, as SQLite's manual advises.

`--control` leaves the pragma off.
"""

import sys

from harness import call, cluster, finish

PRAGMA = "OFF" if "--control" in sys.argv else "ON"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'Fix pump')")
    c.publish(
        "field",
        2,
        """CREATE TABLE tasks(id INTEGER PRIMARY KEY, title TEXT, owner TEXT); INSERT INTO tasks(id, title) SELECT * FROM jobs;
CREATE TABLE photos(task INTEGER REFERENCES tasks ON DELETE CASCADE);
CREATE TRIGGER i AFTER INSERT ON jobs BEGIN INSERT INTO tasks(id, title) VALUES (new.id, new.title); END;
CREATE TRIGGER u AFTER UPDATE ON jobs BEGIN UPDATE tasks SET title = new.title WHERE id = new.id; END;
CREATE TRIGGER d AFTER DELETE ON jobs BEGIN DELETE FROM tasks WHERE id = old.id; END""",
    )
    c.rows("acme/schema/2", "UPDATE tasks SET owner = 'al'")
    c.rows("acme/schema/2", "INSERT INTO photos VALUES (1)")
    sql = f"PRAGMA recursive_triggers = {PRAGMA}; REPLACE INTO jobs VALUES (1, 'Fix valve')"
    body = {"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]}
    reply = call("POST", f"{c.url}/db/acme/schema/1/v2/pipeline", body, c.token)["results"][0]
    [row] = c.rows("acme/schema/2", "SELECT owner, (SELECT count(*) FROM photos) FROM tasks")
    finish(
        row == ["al", 1],
        f"the REPLACE got {reply['type']}, and the task's owner and count of photos are {row}",
    )
