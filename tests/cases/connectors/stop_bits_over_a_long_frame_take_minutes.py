"""`bit_or` over a long frame that moves reads the whole frame again for each row, and can't be stopped."""

# L2. That takes many minutes here, where counting bits takes under a second.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
SQL = """SELECT count(*) FROM (SELECT n, bit_or(n) OVER w AS some_bits, bit_and(-n) OVER w AS all_bits
         FROM generate_series(1, 262143) n
         WINDOW w AS (ORDER BY n DESC ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)) q
         WHERE some_bits = 262143 AND all_bits = -262144"""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        db.execute("SET statement_timeout = '60s'")
        got = db.execute(SQL).fetchall()
    finish(got == [(131071,)], f"got {got}")
