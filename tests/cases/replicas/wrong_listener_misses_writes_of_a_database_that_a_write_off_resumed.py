"""A database that a write-off gives back to its old home uses LSNs again, so a listener misses writes.

ap-south is cut off just as it adopts a database, and commits five writes to it. A listener there has
their events. After the write-off, the old home goes on from the LSN of its seal. The listener resumes
with its cursor, gets no error, keeps the five lost rows and never sees the next five writes.

Promise: F1 and F3, and docs/live.md: a cursor "from before a reseed or a recovery" gets
`PAST_RETENTION`. The known issue is only of a database that never reached the lake, and this one had.

Cause: `Lake::give_back` in crates/lake/src/write_off.rs and `Item::Reclaim` at the edge go on from
`lsn.next()`. Only recovered databases go through `skip_lost_records`.

With --control, the region is cut off once the moves have ended.
"""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, command, finish
from leases_kit import at, cut_off_during_moves, write, write_off


def listen(c: Cluster, db: str, *after: object) -> subprocess.Popen[str]:
    words = command("db", "watch", db, "--json", "--url", c.url, *after)
    return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def heard(listener: subprocess.Popen[str], seconds: float) -> str:
    try:
        return listener.communicate(timeout=seconds)[0]
    except subprocess.TimeoutExpired:
        listener.kill()
        return listener.communicate()[0]


def last_cursor(c: Cluster, db: str) -> int | None:
    """Of a listener that hears a write in the region that is cut off."""
    listener = listen(c, db)
    for _ in range(10):
        write(c, db, "cut off")
        time.sleep(0.3)
    events = [json.loads(line) for line in heard(listener, 0.5).splitlines() if '"lsn"' in line]
    return int(events[-1]["lsn"]) if events else None


with cut_off_during_moves() as (c, written), ThreadPoolExecutor(len(written)) as pool:
    cursors = dict(
        zip(written, pool.map(lambda db: last_cursor(at(c, "ap-south"), db), written), strict=False)
    )
    resumed = write_off(c, "ap-south", "us-east")["resumed"]
    db = max((it for it in written if cursors[it]), key=lambda it: it in resumed)
    later = [f"later-{n:02}" for n in range(20)]
    assert all(write(c, db, note, patience=20) for note in later)
    printed = heard(listen(c, db, "--after", cursors[db]), 10)

if "PAST_RETENTION" in printed:
    finish(True, "the listener was told to read afresh")
missed = [note for note in later if note not in printed]
finish(
    not missed, f"the listener to {db} resumed with no error, and missed {len(missed)} of 20 writes"
)
