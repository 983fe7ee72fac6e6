"""After a `VACUUM`, an open read-only transaction is told that sound pages fail their checksums.

A report runs in a `READONLY` transaction. Another client deletes rows and vacuums in one request,
and a checkpoint follows. The report's next query fails with "pages [N] fail their checksums", which names
damage on a disk that has none. The code `CONFLICT` is right, and no data is lost.

Promise: E2, that every error has a true cause.

Cause: `View::apply` in crates/edge/src/pages/view.rs gives snapshots the pages that a change patches,
but not those that it cuts off. A checkpoint drops their blocks, and `Source` in packs/source.rs gives
a missing block as `Fault::Damaged`. `resume_snapshot` in home/transactions.rs turns that into
`Overtaken` only if the whole file was replaced.

With --control, the rows are deleted but there is no `VACUUM`.
"""

import sys
import time

from edge_kit import Stream, beside, numbers
from harness import Failure, cluster, finish

with cluster("--page-cache", "1MiB", "--lakes", 1) as c:
    c.create("acme")
    Stream(c, "acme").must(
        "CREATE TABLE jobs (id INTEGER PRIMARY KEY, body TEXT)",
        "CREATE TABLE logs (id INTEGER PRIMARY KEY, body TEXT)",
    )
    Stream(c, "acme").must(
        f"INSERT INTO jobs SELECT i, hex(randomblob(400)) FROM {numbers(3000)}",
        f"INSERT INTO logs SELECT i, hex(randomblob(400)) FROM {numbers(3000)}",
    )
    report, neighbour = Stream(c, "acme"), beside(c, "acme")
    c.rows(neighbour, "CREATE TABLE photos (body BLOB)")

    def other_work() -> None:
        """Fills the cache, which brings on checkpoints. The report never idles."""
        for _ in range(40):
            report.must("SELECT 1")
            c.rows(neighbour, f"INSERT INTO photos SELECT randomblob(800) FROM {numbers(1000)}")
            time.sleep(0.1)

    other_work()
    report.must("BEGIN TRANSACTION READONLY")
    report.must("SELECT count(*) FROM jobs")
    Stream(c, "acme").must("DELETE FROM logs", *([] if "--control" in sys.argv else ["VACUUM"]))
    other_work()
    [answer] = report.send("SELECT sum(length(body)) FROM logs")

is_true_refusal = isinstance(answer, Failure) and "checksum" not in answer.message
finish(is_true_refusal or answer == [[2_400_000]], f"the report got: {answer}")
