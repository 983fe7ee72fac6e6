"""A workspace whose upgrade to a new key has failed ends the app's stream at each update of that table.

Promise: F4, an app's stream gives each transaction of all its databases.

Cause: a change has no old row, so it doesn't say by itself that an update left the released
key alone. In the control, there is no duplicate to fail the upgrade.
"""

from harness import Failure, cluster, finish, now
from streams_kit import CONTROL, app_events

ADD_KEY = """CREATE TABLE n(a INT PRIMARY KEY, b); INSERT INTO n SELECT * FROM t;
DROP TABLE t; ALTER TABLE n RENAME TO t;"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE t(a INT, b);")
    c.create("untidy", "field")
    c.rows("untidy", f"INSERT INTO t VALUES (1, 0), ({2 if CONTROL else 1}, 0)")
    c.publish("field", 2, ADD_KEY)
    c.rows(f"untidy/schema/{2 if CONTROL else 1}", "INSERT INTO t VALUES (3, 0)")
    body = {"app": "field", "sql": "SELECT * FROM t"}
    c.manage("POST", "lake/query", body | {"at": now()})
    loaded = c.manage("POST", "lake/query", body)["snapshot"]
    c.rows("untidy/schema/1", "UPDATE t SET b = 1 WHERE a = 3")
    try:
        sent = app_events(c, "field", loaded)
    except Failure as failure:
        finish(False, f"an update was refused: {failure}")
    rows = [it["row"] for _, _, event in sent for it in event.get("changes", [])]
    if rows != [{"a": 3, "b": 1}]:
        finish(False, f"the update was sent as {rows}")

    # A row leaves its key by a delete, whether the old row is in its window or before it.
    c.rows("untidy/schema/1", "UPDATE t SET a = 4 WHERE a = 3")
    for cursor in [loaded, sent[-1][1]]:
        last = [it for _, _, it in app_events(c, "field", cursor) if "changes" in it][-1]
        told = [(it["op"], it["key"]) for it in last["changes"]]
        if told != [("delete", {"a": 3}), ("insert", {"a": 4})]:
            finish(False, f"a change of key was sent as {told}")
    finish(True, "each update was sent by the released key")
