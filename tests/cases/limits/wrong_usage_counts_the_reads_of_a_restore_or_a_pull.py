"""`_usage` takes the reads that Tidewater makes for a restore or a pull for a client's requests."""

from harness import DIRECT, cluster, finish, now, until

TOTALS = "SELECT sum(requests), sum(rows_read), sum(rows_written) FROM _usage"

with cluster("--set", "edge.usage_seconds=1") as c:
    c.publish("crm", 1, "CREATE TABLE t(v)")
    c.create("acme", "crm")
    then = now()
    c.rows("acme", "INSERT INTO t VALUES (1)")
    c.manage("POST", "history/acme/restore", {"at": then})
    for path, body in (("export/1", None), ("pull-updates", b"")):
        with DIRECT.open(f"{c.url}/db/acme/{path}", body, timeout=60) as reply:
            reply.read()
    c.rows("acme", "INSERT INTO t VALUES (2)")
    until(lambda: c.lake("crm", TOTALS)[0][2] == 2, 60)
    [totals] = c.lake("crm", TOTALS)
    finish(totals == [2, 0, 2], f"expected [2, 0, 2], got {totals}")
