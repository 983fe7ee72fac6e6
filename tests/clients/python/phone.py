"""`phone.py CLIENT PATH URL TOKEN` runs one of Python's sync clients for `js/sync.test.js`.

Each line of its input is a statement, `push`, `pull`, or `null`, which syncs. Each gets a line of
JSON in reply.
"""

import json
import sys
from typing import Any

import libsql
import turso.sync

client, path, url, token = sys.argv[1:]
connection: Any = (
    turso.sync.connect(path, remote_url=url, auth_token=token)
    if client == "pyturso"
    else libsql.connect(path, sync_url=url, auth_token=token)
)


def run(sql: str | None) -> object:
    if sql in ("push", "pull"):
        return connection.push() if sql == "push" else connection.pull()
    if sql is not None:
        rows = connection.execute(sql).fetchall()
        connection.commit()
        return rows
    if client == "pyturso":
        connection.push()
        return connection.pull()
    return connection.sync()


for line in sys.stdin:
    try:
        reply = {"rows": run(json.loads(line))}
    except Exception as error:
        reply = {"error": str(error)}
    print(json.dumps(reply), flush=True)
