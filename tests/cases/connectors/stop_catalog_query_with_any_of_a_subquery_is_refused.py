"""A query of the catalogs fails on `= ANY (SELECT …)`, as if the rows were an array."""

# H4.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
OWNERS = "SELECT attrelid FROM pg_attribute WHERE attname = 'hours'"
ANSWERS = {
    f"oid = ANY ({OWNERS})": [("jobs",)],
    f"oid <> ALL ({OWNERS})": [("crews",)],
    f"oid <> ALL ({OWNERS} UNION ALL SELECT NULL)": [],
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(hours INTEGER); CREATE TABLE crews(size INTEGER);")
    settle(c, "field")
    wrong = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        for test, expected in ANSWERS.items():
            sql = f"SELECT DISTINCT relname FROM pg_class WHERE relname IN ('jobs', 'crews') AND {test}"
            try:
                got = db.execute(sql).fetchall()
            except psycopg.Error as refusal:
                got = str(refusal)
            wrong += [f"{test}: expected {expected}, got {got}"] * (got != expected)
    finish(not wrong, "\n".join(wrong) or "each is answered")
