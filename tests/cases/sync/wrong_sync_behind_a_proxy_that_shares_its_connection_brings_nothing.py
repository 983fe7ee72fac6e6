"""Behind a proxy with one connection, a libSQL replica's sync brings nothing just after one that broke off.

The database is written before each request, so only the server can end a sync. Each sync must end, and bring all
that was committed before it began. That holds whichever request the last one broke at, and if the lake restarts.
"""

from functools import partial

from harness import cluster, finish
from live_kit import LIBSQL_JS, LIBSQL_PYTHON
from nodes import find, kill, start
from phones_kit import Phone
from replica_proxy_kit import SharingProxy

VISITS = "SELECT visits FROM jobs"

with cluster("--lakes", 1) as c:

    def write_and_pass(plan: list[str]) -> bool:
        step = plan.pop(0) if plan else "pass"
        c.rows("acme", "UPDATE jobs SET visits = visits + 1")
        if step == "restart":
            kill(find(c, "lake"))
            start(c, find(c, "lake"))
            c.lake("field", VISITS)
        return step != "break"

    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, visits)")
    c.create("acme", "field")
    c.manage("PUT", "apps/field/python-libsql", {"allowed": True})
    c.rows("acme", "INSERT INTO jobs VALUES (1, 0)")
    proxy = SharingProxy(c)
    for number, client in enumerate([LIBSQL_JS, LIBSQL_PYTHON]):
        replica = Phone(c, client, "acme/schema/1", f"replica-{number}", proxy.url)
        replica.pull()
        for passed, last in [*((it, "break") for it in range(5)), (0, "pass"), (4, "restart")]:
            proxy.before_frames = partial(write_and_pass, ["pass"] * passed + [last])
            refusal = replica.refusal("pull")
            assert bool(refusal) == (last == "break"), (passed, last, refusal)
            home = c.rows("acme", VISITS)
            replica.pull()
            if (got := replica.sql(VISITS)) < home:
                finish(
                    False, f"after a sync {client} reads {got}, and the home had {home} before it"
                )
            assert replica.sql("PRAGMA integrity_check") == [["ok"]]
        proxy.before_frames = lambda: True
        replica.pull()
        assert replica.sql(VISITS) == c.rows("acme", VISITS)
finish(True, "each sync brought all that was committed before it")
