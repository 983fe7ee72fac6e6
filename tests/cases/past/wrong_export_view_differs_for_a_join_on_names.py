"""An export's view over a retyped column has other rows or columns than a home's, if it joins on names in brackets or after a RIGHT JOIN."""

from harness import finish
from schemas_kit import workspace

FIRST = """CREATE TABLE a(id, code TEXT, p); CREATE TABLE b(q, code TEXT, id);
    CREATE TABLE c(r, code TEXT); CREATE TABLE d(s, p); CREATE TABLE e(u)"""
RETYPE = "ALTER TABLE a ALTER COLUMN code TO code INTEGER;"
VIEWS = [
    "SELECT * FROM e NATURAL JOIN (a NATURAL JOIN c)",
    "SELECT * FROM e JOIN (b JOIN a USING (id, code)) ON 1",
    "SELECT * FROM e, (d NATURAL JOIN (a NATURAL LEFT JOIN c))",
    "SELECT * FROM (c NATURAL JOIN a NATURAL JOIN b) AS n NATURAL JOIN d",
    "SELECT * FROM (a NATURAL JOIN c) NATURAL JOIN d",
    "SELECT * FROM c NATURAL JOIN (a JOIN b ON 1)",
    "SELECT count(*) FROM c NATURAL JOIN (a JOIN b ON 1)",
    "SELECT a.* FROM e, (a NATURAL JOIN c)",
    "SELECT a.* FROM a NATURAL RIGHT JOIN b",
    "SELECT count(*) FROM a RIGHT JOIN b USING (code) NATURAL JOIN c",
]
# SQLite joins these on columns that it makes up, so an export may refuse them.
ODD = [
    "SELECT count(*) FROM (a NATURAL JOIN d) AS n NATURAL JOIN (c NATURAL JOIN e)",
    "SELECT count(*) FROM c NATURAL JOIN (a JOIN e NATURAL RIGHT JOIN b) WHERE q = 'other'",
]

with workspace(FIRST) as w:
    w.write(
        "INSERT INTO a VALUES (1, '007', 'p')",
        "INSERT INTO b VALUES ('q', '7', 1), ('other', '8', 2)",
        "INSERT INTO c VALUES ('r', '7'), ('other', '007'), ('third', '8')",
        "INSERT INTO d VALUES ('s', 'p')",
        "INSERT INTO e VALUES ('u')",
    )
    queries = VIEWS + ODD
    w.publish(RETYPE + "".join(f"CREATE VIEW v{n} AS {sql};" for n, sql in enumerate(queries)))
    differing = w.views_that_differ(queries)
    wrong = [it for it in differing if not (it.startswith(tuple(ODD)) and "be exported" in it)]
    finish(not wrong, "\n".join(wrong))
