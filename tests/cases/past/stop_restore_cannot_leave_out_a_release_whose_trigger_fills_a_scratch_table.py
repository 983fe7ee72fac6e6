"""`--without-release` fails if the release refills an FTS5 table from a scratch table that a trigger fills."""

from harness import finish
from schemas_kit import workspace

RELEASE = """CREATE TABLE kept(title);
    CREATE TRIGGER keep AFTER UPDATE ON jobs BEGIN INSERT INTO kept VALUES (new.title); END;
    UPDATE jobs SET cost = 0; DROP TRIGGER keep;
    CREATE VIRTUAL TABLE docs USING fts5(title);
    INSERT INTO docs SELECT title FROM kept; DROP TABLE kept;"""

with workspace("CREATE TABLE jobs(title, cost);") as w:
    w.write("INSERT INTO jobs VALUES ('boiler', 40)")
    then = w.moment()
    w.publish(RELEASE)
    w.restore_or_fail(then, without_releases=[2])
    got = w.rows("SELECT cost, docs.title FROM jobs, docs")
    finish(got == [[40, "boiler"]], f"expected the cost and the document, got {got}")
