"""An erasure reads as complete for some seconds after the bucket has been put back with its bytes.

ER3. The answer comes from the catalog, which hears of the put-back only from a lake node's next look. The lake
node is stopped here, so that the look comes after the question. With --control, the backup is made after the erasure.
"""

from pathlib import Path

from erasure_kit import SECRET
from harness import finish
from operator_kit import CONTROL, JOBS
from operators_kit import erasure_becomes, quiet, started
from spares import read_plain

with started({"us-east": 3}, ("[lake]", "[lake]\nerase_seconds = 10")) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", f"INSERT INTO jobs VALUES (1, '{SECRET}')")
    quiet(s)
    backup = s.back_up()
    s.must("db", "erase", "acme", "--yes")
    assert erasure_becomes(s, "acme", complete=True)
    if CONTROL:
        backup = s.back_up("later")
    s.kill("lake")
    s.put_in_store(backup)
    reply = s.call("GET", "/v1/databases/acme/erasures", door="us-east-1")
    is_complete = reply["erasures"][0]["complete"]
    files = filter(Path.is_file, s.data("store-1").rglob("*"))
    left = [it.name for it in files if SECRET.encode() in read_plain(it)]
    finish(not (is_complete and left), f"complete: {is_complete}, and these have its rows: {left}")
