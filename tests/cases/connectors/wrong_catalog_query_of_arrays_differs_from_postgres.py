"""In a query of the catalogs, `= ANY` forgets a NULL item, and a negative subscript finds one."""

# H5. Such queries run on DataFusion's own functions.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
ANSWERS = {
    "1 = ANY(ARRAY[2, NULL])": None,
    "1 = ANY(ARRAY[1, NULL])": True,
    "1 = ANY(ARRAY[2, 3])": False,
    "1 <> ALL(ARRAY[2, NULL])": None,
    "table_name = ANY(ARRAY['x', nullif(table_name, 'jobs')])": None,
    "table_name = ANY('{x,NULL}')": None,
    "'a,b' = ANY('{\"a,b\",c}')": True,
    "2 = ANY('{1,NULL}'::int[])": None,
    "nullif(table_name, 'jobs') = ANY(string_to_array('', ','))": False,
    "(ARRAY[1, 2])[-1]": None,
    "(ARRAY[1, 2])[length(table_name) - 5]": None,
    "(ARRAY[1, 2])[length(table_name) - 2]": 2,
    "(ARRAY[1, 2, 3])[-1:2]": [1, 2],
    "(ARRAY[1, 2, 3])[1:-1]": [],
    "concat(table_name, true, NULL, 1 > 2, 7)": "jobstf7",
}
JOBS = "information_schema.tables WHERE table_schema = 'public' AND table_name = 'jobs'"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field")) as db:
        got = {it: db.execute(f"SELECT {it} FROM {JOBS}").fetchone()[0] for it in ANSWERS}
    wrong = [f"{it}: expected {ANSWERS[it]}, got {got[it]}" for it in got if got[it] != ANSWERS[it]]
    finish(not wrong, "\n".join(wrong) or "each answer is PostgreSQL's")
