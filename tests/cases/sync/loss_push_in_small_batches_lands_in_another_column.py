"""With `pushOperationsThreshold`, an edit from before an app's update lands in the column that has taken its name.

Y1. Cause: after a pull, the note of the file's version travels in a batch of its own, which the home passed over.

With --control, the client has no threshold.
"""

import live_kit
from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

if not CONTROL:
    live_kit.IN_NODE = live_kit.IN_NODE.replace(
        "{ path, url }", "{ path, url, pushOperationsThreshold: 1 }"
    )
PUSH = ["INSERT INTO log VALUES (NULL)", "push"]
# The end of each file's URL, and what it does first.
FILES: dict[str, tuple[str, list[str]]] = {
    "pushed": ("/schema/{}", PUSH),
    "new": ("/schema/{}", []),
    "bare": ("", PUSH),
}

with cluster() as c:
    for db, (path, first) in FILES.items():
        c.publish(
            db,
            1,
            "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state); CREATE TABLE log(id INTEGER PRIMARY KEY)",
        )
        c.create(db, db)
        phone = Phone(c, TURSO_JS, db + path.format(1), db)
        assert not phone.refusal("pull", *first)
        c.rows(db, "INSERT INTO jobs VALUES (1, 'open')")
        assert not phone.refusal("pull", PUSH[0], "UPDATE jobs SET state = 'done'")
        phone.close()
        c.publish(db, 2, "ALTER TABLE jobs RENAME state TO progress; ALTER TABLE jobs ADD state")
        c.rows(db, "UPDATE jobs SET state = 'Texas'")
        phone = Phone(c, TURSO_JS, db + path.format(2), db)
        phone.refusal("push")  # It may be told to push again.
        refusal = phone.refusal("push", *PUSH, "pull", *PUSH)
        got = c.rows(db, "SELECT *, (SELECT count(*) FROM log) FROM jobs")
        if refusal or got != [[1, "done", "Texas", 3 + bool(first)]]:
            finish(False, f"{db} has {got}, after {refusal or 'no error'}")
    finish(True, "each edit reached its column")
