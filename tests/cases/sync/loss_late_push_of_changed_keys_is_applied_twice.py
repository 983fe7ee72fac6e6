"""From Python, changes of keys whose push lands after a pull are applied twice.

Y1 and Y2. Cause: each replay takes such a change's note once more, and `Applied::replayed_in` took the double for
a later note.

With --control, the push lands at once.
"""

from collections.abc import Callable

from harness import Cluster, cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone
from streams_kit import Link, Reply

SCHEMA = """CREATE TABLE jobs(id TEXT PRIMARY KEY); CREATE TABLE log(id INTEGER PRIMARY KEY, job);
CREATE TRIGGER logs AFTER INSERT ON jobs BEGIN INSERT INTO log(job) VALUES (new.id); END"""
RENAME = "UPDATE jobs SET id = upper(id) WHERE id > 'Z'"
WRITES = ["INSERT INTO jobs VALUES ('a')", RENAME, "INSERT INTO jobs VALUES ('b')", RENAME]


def check(c: Cluster, db: str, client: str, orders: list[str]) -> None:
    held: list[Callable[[], Reply]] = []

    def hold(_: str, body: bytes, deliver: Callable[[], Reply]) -> Reply:
        if CONTROL or held or b"COMMIT" not in body:
            return deliver()
        held.append(deliver)
        return 400, b"no signal"

    c.create(db, "field")
    link = Link(c)
    link.carry = hold
    phone = Phone(c, client, f"{db}/schema/1", db, link.url)
    phone.refusal(*WRITES, "push")
    c.rows(db, "INSERT INTO log(job) VALUES (NULL)")
    phone.pull()
    for deliver in held:
        deliver()
    refusal = phone.refusal(*orders)
    # That failure is the open bug of stop_pull_fails_after_a_late_push_of_changed_keys.
    if client == TURSO_PYTHON and "failed to replay" in refusal and "UNIQUE" in refusal:
        refusal = phone.refusal("push", "pull")
        assert phone.sql("SELECT id FROM jobs ORDER BY 1") == [["A"], ["B"]]
    got = c.rows(db, "SELECT job FROM log WHERE job NOTNULL UNION ALL SELECT id FROM jobs")
    if refusal or got != [["a"], ["b"], ["A"], ["B"]]:
        finish(False, f"after {client}'s {orders}, the home has {got}. {refusal}")


with cluster() as c:
    c.publish("field", 1, SCHEMA)
    for number, client in enumerate([TURSO_JS, TURSO_PYTHON]):
        check(c, f"pushing-{number}", client, ["push"])
        check(c, f"pulling-{number}", client, ["pull", "push"])
    finish(True, "each change was applied once")
