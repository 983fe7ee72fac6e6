"""Under 0.4.1, databases that need different totals get the same records, so no later server can mend one.

A cascade skips the trigger that counts notes. One client then takes 1 off the total, which should leave 0. The
other sets it to 1. The app `kept` has no drop, and shows what each needs.
"""

import tempfile
from pathlib import Path

from admitted_kit import release
from harness import finish

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY); CREATE TABLE counts(notes);
INSERT INTO counts VALUES (0);
CREATE TABLE notes(id INTEGER PRIMARY KEY, job REFERENCES jobs ON DELETE CASCADE);
CREATE TRIGGER added AFTER INSERT ON notes BEGIN UPDATE counts SET notes = notes + 1; END;
CREATE TRIGGER removed AFTER DELETE ON notes BEGIN UPDATE counts SET notes = notes - 1; END;"""
LAST = {
    "relative": "UPDATE counts SET notes = notes - 1",
    "absolute": "UPDATE counts SET notes = 1",
}
COLUMNS = {"jobs": "id", "counts": "notes"}

with tempfile.TemporaryDirectory() as scratch, release("0.4.1", Path(scratch, "cluster")) as c:
    records, needed = {}, {}
    for app, second in ("dropped", "DROP TABLE notes"), ("kept", ""):
        c.publish(app, 1, SCHEMA)
        for name in LAST:
            c.create(f"{app}-{name}", app)
            c.rows(f"{app}-{name}", "INSERT INTO jobs VALUES (1), (2)")
            c.rows(f"{app}-{name}", "INSERT INTO notes VALUES (1, 1), (2, 2)")
        c.publish(app, 2, second)
        for name, last in LAST.items():
            c.rows(f"{app}-{name}/schema/2", "DELETE FROM jobs WHERE id = 2")
            c.rows(f"{app}-{name}/schema/2", last)
    for name in LAST:
        [[needed[name]]] = c.rows(f"kept-{name}", "SELECT notes FROM counts")
        records[name] = [
            c.lake(
                "dropped",
                f"SELECT _lsn, _seq, _op, _schema_version, {column} FROM history.{table} "
                f"WHERE _db = 'dropped-{name}' ORDER BY _lsn, _seq",
            )
            for table, column in COLUMNS.items()
        ] + [c.rows(f"dropped-{name}/schema/1", "SELECT * FROM notes, counts")]
    are_same = records["relative"] == records["absolute"]
    finish(are_same and needed == {"relative": 0, "absolute": 1}, f"{records} need {needed}")
