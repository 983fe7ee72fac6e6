"""The bucket keeps a restore's SQL that 0.4.0 put in the audit trail, after an update and a complete erasure.

ER3. It is in the lake's past of the catalog, which no read gives. With --control, there is no restore.
"""

from erasure_kit import SECRET, parquet_values
from harness import BINARY, finish, now, until
from operator_kit import CONTROL, JOBS, release
from operators_kit import erasure, erasure_becomes, quiet, started
from update_kit import roll

SETTINGS = ("[lake]", "[lake]\nerase_seconds = 10")

with started({"us-east": 3}, SETTINGS, binary=release("0.4.0")) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", f"CREATE VIEW saved_search AS SELECT * FROM jobs WHERE note = '{SECRET}'")
    before = now()
    quiet(s)
    s.rows("acme", "DROP VIEW saved_search")
    if not CONTROL:
        s.manage("POST", "history/acme/restore", {"at": before})
    roll(s, BINARY)
    s.must("db", "erase", "acme", "--yes")
    if not CONTROL:
        assert until(lambda: "cluster finalize" in str(erasure(s, "acme")["waits_for"]), 60)
        assert not erasure(s, "acme")["complete"]
        s.must("cluster", "finalize")
    assert erasure_becomes(s, "acme", complete=True)
    assert CONTROL or s.manage("GET", "audit?db=acme&action=restore")["entries"]
    s.stop()
    objects = [it.read_bytes() for it in (s.data("store-1") / "objects").iterdir()]
    left = sum(SECRET.encode() in piece for it in objects for piece in [it, *parquet_values(it)])
    finish(not left, f"the bucket has the literal {left} times")
