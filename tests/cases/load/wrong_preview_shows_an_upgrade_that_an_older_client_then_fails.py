"""A read is answered from an upgrade that is put off, and an older client's write then makes that upgrade fail."""

# The rows that the read saw never come to exist. The read or the write may be refused, but not neither.
# The app `plain` is the control: its reads are answered.

from harness import Cluster, Failure, finish
from known_kit import regions
from nodes import find, kill

FIRST = """CREATE TABLE photos(id INTEGER PRIMARY KEY, seen INTEGER, body TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, doc); INSERT INTO jobs VALUES (1, '5');"""
SECOND = "UPDATE photos SET seen = 1; CREATE TABLE fresh(x); INSERT INTO fresh VALUES (1);"
FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500)
INSERT INTO photos(seen, body) SELECT 0, hex(randomblob(1000)) FROM n"""
# Each app's change, and the value that makes it fail.
APPS = {
    "column": ("ALTER TABLE jobs ADD size AS (length(doc)) NOT NULL;", "NULL"),
    "index": ("CREATE INDEX by_kind ON jobs(json_extract(doc, '$.kind'));", "'{bad'"),
    "plain": ("CREATE INDEX by_doc ON jobs(doc);", "NULL"),
}


def is_taken(c: Cluster, path: str, sql: str, patience: float) -> bool:
    try:
        c.rows(path, sql, patience=patience)
    except Failure as failure:
        if failure.code != "UNAVAILABLE":
            raise
        return False
    return True


with regions(1, "--buffer", "8MiB") as c:
    for app in APPS:
        c.publish(app, 1, FIRST)
        c.create(app, app)
        for _ in range(9):
            c.rows(app, FILL)
            c.lake(app, "SELECT 1")
    kill(find(c, "store"))
    for app, (change, _) in APPS.items():
        c.publish(app, 2, SECOND + change)
    c.rows("plain/schema/2", "SELECT x FROM fresh", patience=60)
    wrong = [
        app
        for app, (_, value) in APPS.items()
        if app != "plain"
        and is_taken(c, f"{app}/schema/2", "SELECT x FROM fresh", 4)
        and is_taken(c, f"{app}/schema/1", f"UPDATE jobs SET doc = {value}", 0)
    ]
    finish(not wrong, f"releases that were shown and can't happen: {wrong}")
