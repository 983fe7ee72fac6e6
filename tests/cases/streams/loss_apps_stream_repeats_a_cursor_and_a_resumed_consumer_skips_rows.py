"""An app's stream gives two events one cursor, so a consumer that resumes loses the second."""

# A stage ends, and the next release fails in one database. The lake nodes restart meanwhile, so
# that both fall in one snapshot. With --no-fault that is left to chance.
# Control: a snapshot comes between the two.

import sys
import time

import nodes
from harness import Json, cluster, finish, until
from streams_kit import CONTROL, Mirror, app_events

FAILING = "ALTER TABLE jobs ADD due DEFAULT 7; CREATE UNIQUE INDEX one_each ON jobs(title)"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'same'), (2, 'same')")
    notes = "CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT)"
    c.manage("PUT", "apps/field/versions/2", {"sql": notes, "stage": {"databases": ["acme"]}})
    c.rows("acme/schema/2", "INSERT INTO notes VALUES (1, 'written in the stage')")
    c.lake("field", "SELECT * FROM jobs")
    cursor = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]

    lakes = [] if "--no-fault" in sys.argv else nodes.find(c, "lake")
    nodes.kill(lakes)
    c.manage("POST", "apps/field/rollout", {"percent": 100})
    if CONTROL:
        nodes.start(c, lakes)
        c.lake("field", "SELECT * FROM notes")
        nodes.kill(lakes := nodes.find(c, "lake"))
    c.publish("field", 3, FAILING)
    assert until(lambda: "UNIQUE" in str(c.manage("GET", "databases/acme")), 30)
    time.sleep(3)  # for the catalog to hear of the failure
    nodes.start(c, lakes)
    right = c.lake("field", "SELECT id, body FROM notes")

    ids = [it[1] for it in app_events(c, "field", cursor) if it[0] == "message"]
    mirror = Mirror()
    while True:  # it reconnects after each transaction, with the cursor that it has stored
        sent: list[Json] = [it[2] for it in app_events(c, "field", cursor) if it[0] == "message"]
        if not sent:
            break
        mirror.apply(sent[0])
        cursor = sent[0]["cursor"]
    got = mirror.rows("notes", "id", "body")
    holds = got == right and len(set(ids)) == len(ids)
    finish(holds, f"the ids are {ids}; the consumer has {got}, and the lake {right}")
