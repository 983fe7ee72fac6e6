"""Answers the dialect's differential test from DuckDB: a line of JSON in, and one out."""

import json
import sys

import duckdb

database = duckdb.connect(config={"threads": 1})
database.execute("SET TimeZone = 'UTC'")
for line in sys.stdin:
    try:
        rows = database.execute(json.loads(line)).fetchall()
    except duckdb.Error as error:
        sys.stdout.write(json.dumps({"Err": f"42 {error}"}) + "\n")
    else:
        texts = [[None if value is None else str(value) for value in row] for row in rows]
        sys.stdout.write(json.dumps({"Ok": texts}) + "\n")
    sys.stdout.flush()
