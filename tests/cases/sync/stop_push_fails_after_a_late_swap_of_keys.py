"""From Python, a push fails after a swap of two keys has landed late and a pull has replayed it.

Y1 and Y2. The pages have the swap already, so the replay swaps the keys back.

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
    phone.sql("UPDATE bins SET id = 'b' WHERE id = 'a'")
    phone.refusal("UPDATE bins SET id = 'a' WHERE id = 'c'", "push")
    c.rows("acme", "INSERT INTO log VALUES (1)")
    phone.pull()
    for late in held:
        late()
    refusal = phone.refusal("pull", "push")
    home = c.rows("acme", "SELECT * FROM bins ORDER BY 1")
    finish(not refusal and home == [["a", 200], ["b", 100]], f"the home has {home}. {refusal}")
