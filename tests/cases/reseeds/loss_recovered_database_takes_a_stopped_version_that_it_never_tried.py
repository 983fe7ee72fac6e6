"""After a recovery, a database that never tried a stopped version takes it, and that version destroys its values.

ST2 and ST3: no further database takes a version once its rollout has stopped, except those that stopped it.

With --control, the edges keep their disks.
"""

from harness import finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import quiet, reseed, started

HARM = "CREATE UNIQUE INDEX one_note ON jobs(note); UPDATE jobs SET note = 'wiped ' || id;"
NOTES = "SELECT note FROM jobs"

with started({"us-east": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'same'), (2, 'same')")
    s.manage("PUT", "apps/field/versions/2", {"sql": HARM, "stage": {"percent": 99}})
    assert until(lambda: s.manage("GET", "apps/field")["rollout"]["reason"], 40)
    quiet(s)
    s.create("bolt")
    s.rows("bolt", "INSERT INTO jobs VALUES (1, 'precious'), (2, 'precious')")
    quiet(s)
    if not CONTROL:
        s.destroy("edge")
        s.start()
    reseed(s)

    s.rows("bolt/schema/1", "DELETE FROM jobs WHERE id = 2")
    until(lambda: s.rows("bolt", NOTES) != [["precious"]], 45)
    notes, rollout = s.rows("bolt", NOTES), s.manage("GET", "apps/field")["rollout"]
    finish(notes == [["precious"]], f"bolt has {notes}, and the rollout is {rollout}")
