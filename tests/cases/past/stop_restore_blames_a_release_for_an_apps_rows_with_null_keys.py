"""A restore across a harmless backfill is refused, if the app's table has several rows with a NULL key."""

from harness import finish
from schemas_kit import workspace

with workspace("CREATE TABLE parts(code TEXT PRIMARY KEY, name);") as w:
    w.write("INSERT INTO parts VALUES (NULL, 'bolt'), (NULL, 'nut'), ('p', 'pump')")
    then = w.moment()
    w.publish("ALTER TABLE parts ADD COLUMN up; UPDATE parts SET up = upper(name);")
    w.write("DELETE FROM parts")
    w.restore_or_fail(then)
    got = w.rows("SELECT up FROM parts ORDER BY up")
    finish(got == [["BOLT"], ["NUT"], ["PUMP"]], f"expected three parts, got {got}")
