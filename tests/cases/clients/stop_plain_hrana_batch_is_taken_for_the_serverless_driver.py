"""Behind a balancer, a plain Hrana 3 client's `BEGIN … COMMIT` batch gets a 307, and doesn't run."""

# T5. It spells out the fields that the serverless driver does. The control leaves out one.

import json
import sys
from http.client import HTTPConnection

from harness import cluster, finish

FIELDS = {"args": [], "want_rows": True} | ({} if "--control" in sys.argv else {"named_args": []})
SQL = ["BEGIN", "INSERT INTO t VALUES (1)", "COMMIT"]
BATCH = {"type": "batch", "batch": {"steps": [{"stmt": {"sql": sql} | FIELDS} for sql in SQL]}}

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE t(a)")
    connection = HTTPConnection(c.url.removeprefix("http://"))
    body = json.dumps({"requests": [BATCH, {"type": "get_autocommit"}]})
    connection.request("POST", "/db/acme/v3/pipeline", body, {"X-Forwarded-Host": "db.example"})
    status, rows = connection.getresponse().status, c.rows("acme", "SELECT a FROM t")
    finish(rows == [[1]], f"expected 200 and [[1]], got {status} and {rows}")
