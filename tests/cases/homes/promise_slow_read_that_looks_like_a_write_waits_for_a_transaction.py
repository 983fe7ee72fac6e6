"""A slow batch that writes nothing is refused beside an open transaction, if its text looks like a write.

Promise: beside an open transaction, "reads outside a transaction go on" (docs/sql.md).

Cause: `means_to_write` (engine/src/reading.rs, 9b2d30a6) negates a test that errs towards "writes".
So a slow request queues for the lock if it has ANALYZE, which does nothing, or a pragma whose
argument contains `application_id` or `user_version`. 0.4.0 answers each. With --control, the batch
has only its query.
"""

from concurrent.futures import ThreadPoolExecutor

from edge_kit import Stream, numbers
from harness import cluster, finish
from homes_kit import IS_CONTROL, kept_open

FIRSTS = ["PRAGMA index_info(ix_jobs_application_id)", "ANALYZE"]
QUERY = f"SELECT count(*) FROM {numbers(300_000)}"

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.create("acme")
    writer = Stream(c, "acme")
    writer.must("CREATE TABLE jobs (application_id)")
    writer.must("CREATE INDEX ix_jobs_application_id ON jobs (application_id)")
    writer.must("BEGIN", "INSERT INTO jobs VALUES (1)")

    def fault(first: str) -> str:
        last = Stream(c, "acme").send(*([] if IS_CONTROL else [first]), QUERY)[-1]
        return "" if last == [[300_000]] else f"after {first}, the query got {last}"

    with kept_open(writer):
        faults = [*filter(None, pool.map(fault, FIRSTS))]

finish(not faults, "\n".join(faults) or "each batch was answered")
