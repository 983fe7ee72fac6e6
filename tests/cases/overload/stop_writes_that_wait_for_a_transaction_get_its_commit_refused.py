"""Writes that wait for an open transaction's lock fill their database's 4,096 places, and so get its requests refused.

operations.md says that open transactions go first in an overload, but admission counted them like any request.
Waiting for a lock opens no window. security.md lists the limit, so this is a weak breach.
The control sends 3,000 writes in place of 5,000. Needs node.
"""

import subprocess
import sys
import time

from edge_kit import Stream
from harness import Failure, cluster, finish
from nodes import leader, through

CROWD = """const [url, count] = process.argv.slice(1);
const links = [...Array(16)].map(() => require('http2').connect(url));
const body = JSON.stringify({requests: [{type: 'execute', stmt: {sql: 'INSERT INTO t VALUES (1)'}}, {type: 'close'}]});
let left = count;
for (let i = 0; i < count; i++)
  links[i % 16].request({':method': 'POST', ':path': '/db/acme/v2/pipeline'}).on('close', () => --left || process.exit()).resume().end(body);"""
with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE t(n)")
    c = through(c, leader(c, "acme"))
    stream = Stream(c, "acme")
    stream.must("BEGIN IMMEDIATE", "INSERT INTO t VALUES (0)")
    with subprocess.Popen(
        ["node", "-e", CROWD, c.url, "3000" if "--control" in sys.argv else "5000"]
    ):
        for sql in ["SELECT 1"] * 8 + ["COMMIT"]:
            time.sleep(0.5)
            if isinstance(result := stream.send(sql)[0], Failure):
                break
finish(not isinstance(result, Failure), f"the transaction's {sql} got {result}")
