"""An export's `sqlite_sequence` has the counters of tables that only other versions have."""

from harness import finish
from schemas_kit import workspace

KEY = "(id INTEGER PRIMARY KEY AUTOINCREMENT);"
TRIGGER = "CREATE TRIGGER tag AFTER INSERT ON visits BEGIN INSERT INTO tags VALUES (NULL); END;"
QUERY = "SELECT * FROM sqlite_sequence ORDER BY name"

with workspace(f"CREATE TABLE jobs{KEY} CREATE TABLE sites{KEY}") as w:
    w.write("INSERT INTO jobs VALUES (7)")
    w.write("INSERT INTO sites VALUES (8)")
    w.write("INSERT INTO sqlite_sequence VALUES ('by_hand', 1)")
    w.publish("ALTER TABLE jobs RENAME TO visits; DROP TABLE sites;")
    w.publish(f"CREATE TABLE tags{KEY} {TRIGGER}")
    w.write("INSERT INTO visits VALUES (9)", "INSERT INTO tags VALUES (2)")
    got = w.exported(QUERY)
    finish(
        got == [["by_hand", 1], ["tags", 2], ["visits", 9]], f"the export has the counters {got}"
    )
