"""A store that is put back to before an erasure refuses even the queries that don't read that database.

ER2 and ER4: such a query keeps its answer, and no other gives the erased rows, before or after the reseed.

With --control, the store is not put back.
"""

from harness import Failure, finish
from operator_kit import CONTROL, JOBS
from operators_kit import put_bucket_back, query, quiet, reseed, started

NOTES = "SELECT note FROM jobs"

with started({"us-east": 3}) as s:
    s.publish(1, JOBS + "CREATE VIEW loud AS SELECT upper(note) AS note FROM jobs;")
    for db in ["acme", "zenith"]:
        s.create(db)
        s.rows(db, f"INSERT INTO jobs VALUES (1, 'of {db}')")
    snapshot = query(s, NOTES)["snapshot"]
    quiet(s)
    backup = s.back_up()
    s.must("db", "erase", "acme", "--yes")
    quiet(s)

    def check() -> None:
        for sql, without, expected in [
            (NOTES, False, "ERASED"),
            ("SELECT count(*) FROM history.jobs", False, "ERASED"),
            ("SELECT note FROM loud", False, "ERASED"),
            (f"{NOTES} WHERE _db = 'zenith'", False, [["of zenith"]]),
            (NOTES, True, [["of zenith"]]),
            ("SELECT count(*) FROM jobs", True, [[1]]),
            ("SELECT note FROM history.jobs", True, [["of zenith"]]),
            ("SELECT note FROM loud", True, [["OF ZENITH"]]),
        ]:
            body = {"app": "field", "sql": sql, "at": snapshot, "without_erased": without}
            try:
                answer = s.manage("POST", "lake/query", body)["rows"]
            except Failure as failure:
                answer = failure.code
            if answer != expected:
                finish(False, f"{body} gave {answer}")

    if not CONTROL:
        put_bucket_back(s, backup)
        assert s.wait_for_problem("the lake has stopped", 90)
    check()
    reseed(s)
    check()
    finish(True, "each query has its answer")
