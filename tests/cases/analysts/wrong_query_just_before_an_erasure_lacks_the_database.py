"""A query at a time before an erasure gets ERASED, however soon the erasure followed.

The lake commits an erasure at once, but a time is complete only when every group has shipped up
to it. So the first snapshot that has an earlier time may already have the erasure.
"""

from harness import Failure, cluster, finish, now

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    erased = [f"acme-{n}" for n in range(4)]
    for db in ["zenith", *erased]:
        c.create(db, "field")
        c.rows(db, "INSERT INTO jobs VALUES (1)")
    count = "SELECT count(*) FROM jobs"
    for db in erased:
        [[whole]] = c.lake("field", count)
        before = now()
        c.manage("POST", f"databases/{db}/erase", {"yes": True})
        try:
            rows = c.lake("field", count, before)
            finish(False, f"there were {whole} jobs before {db} was erased, but it counts {rows}")
        except Failure as failure:
            assert failure.code == "ERASED", failure
        body = {"app": "field", "sql": count, "at": before, "without_erased": True}
        assert c.manage("POST", "lake/query", body)["rows"] == [[whole - 1]]
        assert c.lake("field", f"{count} WHERE _db = 'zenith'", before) == [[1]]
        assert c.lake("field", count) == [[whole - 1]]
finish(True, "each time before an erasure is refused, and each time after it is answered")
