"""Analysts get NULL for a column that 0.4.1 made stored, from a database that has yet to upgrade.

Every snapshot must give that database's values, or refuse. Its region is paused, so that it upgrades late.
The planted bug publishes as 0.4.1 did. The second app takes two releases for it, which is still allowed.
"""

import os
import signal

from harness import finish, until
from nodes import ask_lake, find, send_signal, three_regions
from schemas_kit import rebuild

os.environ["TIDEWATER_PLANT"] = "store-virtual-columns"
FIRST = "CREATE TABLE bills(id INTEGER PRIMARY KEY, net INT, size INT AS (net + 2))"
STORED = rebuild(
    "bills", "(id INTEGER PRIMARY KEY, net INT, size INT AS (net + 2) STORED)", "id, net"
)
APPS = {"two": ["ALTER TABLE bills DROP size", STORED], "one": [STORED]}

with three_regions("--lakes", 1) as c:

    def sizes(app: str, region: str, at: int | None = None) -> object:
        reply = ask_lake(c, app, f"SELECT size FROM bills WHERE _db = '{app}-{region}'", at)
        return reply.get("failure", reply["rows"])

    def snapshot(app: str) -> int:
        return int(ask_lake(c, app, "SELECT net FROM bills")["snapshot"])

    for app, releases in APPS.items():
        c.publish(app, 1, FIRST)
        for region in "us-east", "ap-south":
            c.manage("PUT", f"databases/{app}-{region}", {"region": region, "app": app})
            c.rows(f"{app}-{region}", "INSERT INTO bills VALUES (1, 7)")
        assert until(lambda app=app: sizes(app, "ap-south") == [[9]], 60)  # type: ignore[misc]
        late = [it for it in find(c, "ap-south") if it["role"] == "edge"]
        send_signal(late, signal.SIGSTOP)
        try:
            for version, sql in enumerate(releases, 2):
                c.publish(app, version, sql)
            is_upgraded = f"SELECT 1 FROM history.bills WHERE _schema_version = {version}"
            assert until(lambda sql=is_upgraded, app=app: ask_lake(c, app, sql)["rows"], 60)  # type: ignore[misc]
            then = snapshot(app)
        finally:
            send_signal(late, signal.SIGCONT)
        assert sizes(app, "us-east", then) == [[9]]
        got = sizes(app, "ap-south", then)
        if got != [[9]] and "awaits its upgrade from version 1" not in str(got):
            finish(False, f"analysts got {got} from {app}")
        assert until(lambda app=app: sizes(app, "ap-south") == [[9]], 60)  # type: ignore[misc]
finish(True, "no snapshot gave NULL")
