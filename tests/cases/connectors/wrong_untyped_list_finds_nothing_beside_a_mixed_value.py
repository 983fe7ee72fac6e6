"""A number that is bound with no type stays text in `CASE mixed WHEN $1` and `mixed = ANY($1)`."""

# H4, H5. Only plain comparisons with a mixed value are made for both the number and the text.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
COST = "json_extract(details, '$.cost')"
CONDITIONS = {f"CASE {COST} WHEN %s THEN true END": "20", f"{COST} = ANY(%s)": "{20}"}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(details TEXT);")
    c.create("acme", "field")
    c.rows("acme", """INSERT INTO jobs VALUES ('{"cost": 20}')""")
    settle(c, "field")
    got: list[object] = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        for condition, value in CONDITIONS.items():
            try:
                got += db.execute(f"SELECT count(*) FROM jobs WHERE {condition}", [value])
            except psycopg.Error:
                got.append("refused")
    finish((0,) not in got, f"a bound number finds no row: {got}")
