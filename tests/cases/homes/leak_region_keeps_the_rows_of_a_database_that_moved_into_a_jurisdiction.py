"""After a database has moved into a jurisdiction, its former edges outside keep its rows in their logs, and `status` names none.

J1 and J3: `status` names each edge outside that holds a copy, and docs/residency.md lists no such exception. The rows stay in
plain text until other writes happen to fill the log's segment. They were still there after six minutes.

A move's source must purge its files and its log, as crates/edge/src/purge/departures.rs does.

With --control the database is made inside.
"""

import time
from contextlib import suppress

from erasure_kit import SECRET
from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3}) as s:

    def outside() -> list[str]:
        found = []
        for file in (it for name in s.named("us-east") for it in s.data(name).rglob("*")):
            with suppress(OSError):
                if SECRET.encode() in file.read_bytes():
                    found.append(str(file.relative_to(s.folder)))
        return found

    s.edit("keys =", 'jurisdictions = { eu = ["eu-west"] }\nkeys =')
    s.edit("[edge]", "[edge]\nthreads = 1")
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west" if CONTROL else "us-east")
    s.rows("acme", f"INSERT INTO jobs VALUES (1, '{SECRET}')")
    s.must("db", "move", "acme", "eu-west")
    until(lambda: time.sleep(3) or not outside(), 120)
    left, problems = outside(), s.problems()
    finish(not left, f"`status` has the problems {problems}, and these files have the rows: {left}")
