"""`--only-deleted` is refused if one transaction dropped a table with no key, made it again and inserted a row."""

from harness import finish
from schemas_kit import workspace

TABLE = "CREATE TABLE log(text TEXT)"

with workspace() as w:
    w.write(TABLE, "INSERT INTO log VALUES ('a')")
    then = w.moment()
    w.together("DROP TABLE log", TABLE, "INSERT INTO log VALUES ('b')")
    w.restore_or_fail(then, only_deleted=True)
    got = w.rows("SELECT text FROM log ORDER BY 1")
    finish(got == [["a"], ["b"]], f"expected a and b, got {got}")
