"""During an update, an erasure reads as complete beside a bucket that was put back, on the word of a lake node of 0.4.0.

ER3. That node isn't the committer, and answers the request for a look without taking one.
With --control, it is stopped too.
"""

from erasure_kit import SECRET
from harness import BINARY, finish
from operator_kit import CONTROL, JOBS, release
from operators_kit import erasure_becomes, files_with, quiet, started

SETTINGS = ("[lake]", "[lake]\nerase_seconds = 10")

with started({"us-east": 3}, SETTINGS, lakes=2, binary=release("0.4.0")) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.stop("lake", "edge")
    s.binary = BINARY
    s.start("lake-1", "edge")
    assert s.wait_for_problem("lake-2")
    s.rows("acme", f"INSERT INTO jobs VALUES (1, '{SECRET}')")
    quiet(s)
    s.binary = release("0.4.0")
    s.start("lake-2")
    backup = s.back_up()
    s.must("db", "erase", "acme", "--yes")
    assert erasure_becomes(s, "acme", complete=True)
    s.kill("lake" if CONTROL else "lake-1")
    s.put_in_store(backup)
    reply = s.call("GET", "/v1/databases/acme/erasures", door="us-east-1")
    is_complete, left = reply["erasures"][0]["complete"], files_with(s, SECRET, "store")
    assert left
    finish(not is_complete, f"complete: {is_complete}, and these have its rows: {left}")
