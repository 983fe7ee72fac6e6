"""@tidewater/fetch applies a write twice, if its reply is lost and the database is made again before the repeat.

It takes a lost reply, an app's token, and the manual's repair by deleting and forking between two tries.

Promise: CL1 and K1, the package applies each write once, and a repeat under its key changes nothing.

journal/bugs/repeat-runs-again-in-a-fork-of-the-same-name.md has the cause.

OUTCOME_UNKNOWN is accepted. With --control the reply is lost, and the database stays.
"""

import tempfile
from pathlib import Path

from harness import cluster, finish, now
from packages_kit import IS_CONTROL, Proxy, start_node

PROGRAM = """
import { createClient } from "@tidewater/fetch/client";
const db = createClient({ url: process.argv[2], authToken: process.argv[3] });
console.log(await db.execute("INSERT INTO payments VALUES (100)").then(() => "saved", (error) => error.code));
process.exit(0);
"""

with cluster("--lakes", 1, "--auth") as c, tempfile.TemporaryDirectory() as folder:
    c.publish("field", 1, "CREATE TABLE payments(cents INT)")
    c.create("acme", "field")
    token, lost = c.manage("POST", "tokens", {"app": "field"})["token"], []

    def loses(body: bytes) -> bool:
        if lost or b"INSERT" not in body:
            return False
        lost.append(now())
        if not IS_CONTROL:
            c.cli("db", "delete", "acme").check_returncode()
            c.cli(
                "db", "create", "acme", "--region", c.region, "--from", f"acme@{lost[0]}"
            ).check_returncode()
        return True

    node = start_node(PROGRAM, Path(folder), f"{Proxy(c.url, loses).url}/db/acme/", token)
    said, rows = node.communicate()[0].strip(), c.rows("acme", "SELECT * FROM payments")
    assert lost
    finish(len(rows) == 1, f"one call was told {said!r}, and the home has {rows}")
