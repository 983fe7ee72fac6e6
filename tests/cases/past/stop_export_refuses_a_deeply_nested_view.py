"""A view that is nested too deeply to be rewritten fails in an export, whose tables can be read."""

from harness import finish
from schemas_kit import workspace

DEEP = "(SELECT DISTINCT cost FROM " * 9 + "jobs" + ")" * 9
RELEASE = (
    f"ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER; CREATE VIEW v AS SELECT * FROM {DEEP};"
)

with workspace("CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);") as w:
    w.write("INSERT INTO jobs VALUES (1, '007')")
    w.publish(RELEASE)
    home = w.rows("SELECT * FROM v", 2)
    assert w.exported("SELECT cost FROM jobs") == home
    got = w.exported("SELECT * FROM v")
    finish(got == home, f"expected {home} as at the home, got {got}")
