"""The search for a view's types reads an erased database at an earlier moment, and its error or a query gives a value.

ER1. SQLite's error for a bad JSON path quotes the path.
"""

from erasure_kit import SECRET, erase
from harness import Failure, cluster, finish, now

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, path TEXT, loud AS (upper(path)));
CREATE VIEW picked AS SELECT json_extract('{"a": 1}', path) AS value FROM jobs;
CREATE VIEW paths AS SELECT path || '' AS path FROM jobs;"""
QUERIES = [
    "SELECT value FROM picked WHERE _db = 'zenith'",
    "SELECT path FROM paths",
    "SELECT path FROM paths WHERE _db = 'acme'",
    "SELECT loud FROM jobs",
]

with cluster() as c:

    def answer(sql: str) -> str:
        try:
            return str(c.lake("field", sql, before))
        except Failure as failure:
            return str(failure)

    c.publish("field", 1, SCHEMA)
    for db, path in [("acme", SECRET), ("zenith", "$.a")]:
        c.create(db, "field")
        c.rows(db, f"INSERT INTO jobs(path) VALUES ('{path}')")
    before = now()
    assert all(SECRET.upper() in answer(sql).upper() for sql in QUERIES)
    erase(c, "acme")
    answers = list(map(answer, QUERIES))
    finish(all("ERASED" in it and SECRET not in it for it in answers), f"they give {answers}")
