"""`--only-deleted --table jobs` fails on the junk that was cleared out of another table with a unique index."""

from harness import finish
from schemas_kit import workspace

with workspace() as w:
    w.write("CREATE TABLE jobs(id INTEGER PRIMARY KEY)", "INSERT INTO jobs VALUES (1)")
    w.write("CREATE TABLE notes(data)", "INSERT INTO notes VALUES ('junk')")
    then = w.moment()
    w.write("DELETE FROM jobs", "DELETE FROM notes", "CREATE UNIQUE INDEX n ON notes(data ->> 'n')")
    w.restore_or_fail(then, only_deleted=True, table="jobs")
    got = w.rows("SELECT id FROM jobs")
    finish(got == [[1]], f"expected the job, got {got}")
