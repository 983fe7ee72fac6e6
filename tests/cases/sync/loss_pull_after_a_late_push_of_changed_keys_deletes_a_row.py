"""From Python, a pull after a late push of changed keys deletes a row of the file, and gives its key to another.

Y2 and Y1: the phone's next edit then stores the other row's value at the home. No call fails.
Cause: a trigger deleted whatever had the new key, though the
replayed update met another row, which had taken the old key.

With --control, the push lands at once.
"""

from collections.abc import Callable

from harness import cluster, finish
from live_kit import CONTROL, TURSO_PYTHON, Phone
from streams_kit import Link, Reply

READ = "SELECT * FROM bins ORDER BY 1"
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
    file = phone.sql(READ)
    refusal += phone.refusal("UPDATE bins SET stock = stock + 1", "push")
    home = c.rows("acme", READ)
    finish(
        home == [["b", 101], ["c", 201]],
        f"the file showed {file}, and the home ends with {home}, after {refusal[-40:] or 'no error'}",
    )
