"""From Python, pulls fail after a late push of changed keys, until the next push.

Y2. Cause: the pages have the change already, so the replayed update meets its own result.

With --control, the push lands at once.
"""

from collections.abc import Callable

from harness import cluster, finish
from live_kit import CONTROL, TURSO_PYTHON, Phone
from streams_kit import Link, Reply

held: list[Callable[[], Reply]] = []


def hold(_: str, body: bytes, deliver: Callable[[], Reply]) -> Reply:
    if CONTROL or held or b"COMMIT" not in body:
        return deliver()
    held.append(deliver)
    return 400, b"no signal"


with cluster() as c:
    c.publish("field", 1, "CREATE TABLE bins(id TEXT PRIMARY KEY, stock); CREATE TABLE log(line)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO bins VALUES ('a', 100), ('b', 200)")
    link = Link(c)
    link.carry = hold
    phone = Phone(c, TURSO_PYTHON, "acme/schema/1", url=link.url)
    phone.sql("UPDATE bins SET id = 'c' WHERE id = 'b'")
    phone.refusal("UPDATE bins SET id = 'b' WHERE id = 'a'", "push")
    c.rows("acme", "INSERT INTO log VALUES (1)")
    phone.pull()
    for late in held:
        late()
    refusal = phone.refusal("pull")
    finish(not refusal, refusal or "the pull worked")
