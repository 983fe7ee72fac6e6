"""A restore across a backfill is refused, if an own trigger deletes a row and inserts it again."""

# The row gets another rowid. A cascade that changes a row's key must not count as a delete either.

from doubts_kit import insist
from harness import finish
from schemas_kit import workspace

with workspace("CREATE TABLE jobs(id INTEGER PRIMARY KEY, code TEXT UNIQUE);") as w:
    w.write(
        "INSERT INTO jobs VALUES (1, 'a'), (2, 'b')",
        "CREATE TABLE tags(code REFERENCES jobs(code) ON UPDATE CASCADE, tag, PRIMARY KEY (code, tag))",
        "CREATE TABLE codes(tag TEXT PRIMARY KEY, code)",
        "INSERT INTO tags VALUES ('a', 'open'), ('b', 'done')",
        "INSERT INTO codes SELECT tag, code FROM tags",
        """CREATE TRIGGER copy AFTER UPDATE ON tags BEGIN
             DELETE FROM codes WHERE tag = new.tag; INSERT INTO codes VALUES (new.tag, new.code); END""",
    )
    then = w.moment()
    w.publish("UPDATE jobs SET code = upper(code);")
    w.write("DELETE FROM codes")
    [release] = w.restore(then, preview=True)["releases"]
    assert all(it["deleted"] == 0 for it in release["tables"]), release
    insist(w.c, w.name, then, option="--with-release 2")
    got = w.rows("SELECT tag, code FROM codes NATURAL JOIN tags ORDER BY code")
    finish(got == [["open", "A"], ["done", "B"]], f"expected both codes, got {got}")
