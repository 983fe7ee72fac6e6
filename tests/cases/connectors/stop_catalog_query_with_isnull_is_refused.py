"""A query of the catalogs that has the word ISNULL, as operator or as alias, is refused."""

# H4. --control writes IS NULL, and another alias.

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
TEST, ALIAS = ("IS NULL", "nullable") if CONTROL else ("ISNULL", "isnull")
QUERIES = {
    f"SELECT count(*) FROM information_schema.columns WHERE column_name {TEST}": [(0,)],
    f"SELECT attname {TEST}, NULL {TEST} FROM pg_attribute LIMIT 1": [(False, True)],
    f"SELECT NOT attnotnull AS {ALIAS} FROM pg_attribute WHERE attname = 'note' LIMIT 1": [(True,)],
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, note TEXT);")
    settle(c, "field")
    wrong = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        for sql, expected in QUERIES.items():
            try:
                got: object = db.execute(sql).fetchall()
            except psycopg.Error as error:
                got = str(error)
            wrong += [f"{sql}: expected {expected}, got {got}"] * (got != expected)
    finish(not wrong, "\n".join(wrong) or "both are answered")
