"""One workspace whose upgrade to a new key has failed ends the whole app's stream at each of its inserts.

Loading the tables again, as the error says to, helps only until that workspace's next insert. So no other
workspace's transactions can be followed while it is in use. Tidewater 0.4.0 sends them all, with right rows.

Promise: F4, an app's stream gives each transaction of all its databases. The manual now admits a refusal
"after a failed upgrade", but not that it repeats without end, and its advice doesn't get the consumer going.

Cause: crates/history/src/feed/keys.rs refuses a whole snapshot for one database's change, and `tells_row` in
crates/schema/src/following.rs refuses even an insert. In the control, there is no duplicate to fail the upgrade.
"""

from harness import Failure, cluster, finish, now
from streams_kit import CONTROL, app_events

ADD_KEY = """
CREATE TABLE new_tags(job INT, tag TEXT, PRIMARY KEY (job, tag));
INSERT INTO new_tags SELECT job, tag FROM tags;
DROP TABLE tags;
ALTER TABLE new_tags RENAME TO tags;
"""

with cluster() as c:
    c.publish(
        "field",
        1,
        "CREATE TABLE tags(job INT, tag TEXT); CREATE TABLE jobs(id INTEGER PRIMARY KEY);",
    )
    for db in ("acme", "untidy"):
        c.create(db, "field")
    c.rows("untidy", f"INSERT INTO tags VALUES (1, 'late'), ({2 if CONTROL else 1}, 'late')")
    c.publish("field", 2, ADD_KEY)
    c.rows("acme/schema/2", "SELECT 1")
    c.rows("untidy/schema/1", "INSERT INTO tags VALUES (3, 'late')")

    refusals, heard = list[str](), list[int]()
    for job in range(10, 15):
        body = {"app": "field", "sql": "SELECT * FROM tags", "at": now()}
        c.manage("POST", "lake/query", body)
        loaded = c.manage("POST", "lake/query", body | {"at": None})["snapshot"]
        c.rows("untidy/schema/1", f"INSERT INTO tags VALUES ({job}, 'new')")
        c.rows("acme/schema/2", f"INSERT INTO jobs VALUES ({job})")
        try:
            for _, _, event in app_events(c, "field", loaded):
                heard += [
                    it["row"]["id"] for it in event.get("changes", []) if it["table"] == "jobs"
                ]
        except Failure as failure:
            refusals.append(str(failure))
    finish(
        heard == list(range(10, 15)),
        f"after 5 fresh loads, the consumer heard of the jobs {heard}, "
        f"and was refused {len(refusals)} times: {refusals[-1:]}",
    )
