"""Any Postgres client's `FROM "public"."jobs" WHERE (x IS NULL)` is taken as true, if the table has a column with no type.

H4 and H5. No DuckDB takes part. With --control, the condition has no brackets.
"""

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

QUERIES: list[str] = [
    'SELECT "id" FROM "public"."jobs" WHERE <"paid" IS NULL> ORDER BY 1',
    'SELECT count(*) FROM "public"."jobs" "jobs" WHERE <"jobs"."paid" IS NULL>',
    'SELECT id FROM "public"."jobs" WHERE (<paid IS NULL> OR (paid > 15)) ORDER BY 1',
    'SELECT id FROM "history"."jobs" WHERE <paid IS NULL> ORDER BY 1',
    'SELECT id FROM "public"."photos" WHERE <image IS NULL> ORDER BY 1',
]
SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, paid INTEGER, extra);
            CREATE TABLE photos(id INTEGER PRIMARY KEY, image BLOB);"""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs(id, paid) VALUES (1, NULL), (2, 10), (3, 20)")
    c.rows("acme", "INSERT INTO photos VALUES (1, NULL), (2, x'00')")
    settle(c, "field")
    wrong: list[str] = []
    with need("psycopg").connect(postgres_url(c, "field"), autocommit=True) as db:
        for form in QUERIES:
            left, right = ("", "NULL") if CONTROL else ("(", "NULL)")
            sql = form.replace("<", left).replace("NULL>", right)
            got, wanted = [list(it) for it in db.execute(sql)], c.lake("field", sql)
            if got != wanted:
                wrong.append(f"{sql} gives {got}, and the query API {wanted}")
    finish(not wrong, "\n".join(wrong) or "each condition was applied")
