"""A fork under a reused name refuses `after=1` once its records come from the lake, and blames a reseed."""

import json
import urllib.error

from harness import DIRECT, cluster, finish, until
from known_kit import IDS, JOBS

with cluster("--lakes", 1) as c:

    def first_rows() -> object:
        """The changes of the first event that has any, or the refusal."""
        try:
            with DIRECT.open(f"{c.url}/db/acme/changes?after=1", timeout=30) as reply:
                events = (json.loads(it[5:]) for it in reply if it.startswith(b"data:"))
                return [
                    it["key"] for it in next(it["changes"] for it in events if it.get("changes"))
                ]
        except urllib.error.HTTPError as error:
            return error.read().decode()

    c.publish("field", 1, JOBS)
    for db in "source", "acme":
        c.create(db, "field")
        c.rows(db, "INSERT INTO jobs(id) VALUES (7)")
    c.manage("DELETE", "databases/acme", {})
    c.cli("db", "create", "acme", "--region", c.region, "--from", "source").check_returncode()
    c.rows("acme", "INSERT INTO jobs(id) VALUES (8)")
    assert c.lake("field", IDS) == [[7], [7], [8]]
    is_refused = until(lambda: first_rows() != [{"id": 7}], 3)
    finish(not is_refused, f"the listener got {first_rows()}")
