"""`phone.py PATH URL TOKEN` runs a replica of Python's libsql for `js/sync.test.js`.

Each line of its input is a statement, or `null`, which syncs. Each gets a line of JSON in reply.
"""

import json
import sys
from typing import Any

import libsql

path, url, token = sys.argv[1:]
connection: Any = libsql.connect(path, sync_url=url, auth_token=token)


def run(sql: str | None) -> object:
    if sql is None:
        return connection.sync()
    rows = connection.execute(sql).fetchall()
    connection.commit()
    return rows


for line in sys.stdin:
    try:
        reply = {"rows": run(json.loads(line))}
    except Exception as error:
        reply = {"error": str(error)}
    print(json.dumps(reply), flush=True)
