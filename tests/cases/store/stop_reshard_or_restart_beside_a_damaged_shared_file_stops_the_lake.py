"""A resharding, or a lake node's restart, beside a damaged shared file stops the lake for every app, and all erasures.

One bit of one note's value is flipped. Promise: P8, ER3; lake.md says of such a file "Reads that need it fail. Compaction leaves
it as it is, and goes on". It does say that a damaged "file of its databases' positions" may stop a shard, but not that an ordinary
shared file is one. Cause: the shared file also has the log's lane, under the same checksum, so the shard can't be
loaded again. `lake reshard` goes ahead regardless. With --restart, the lake node restarts instead. With --control, nothing is damaged.
"""

import sys

from disks_kit import S3
from harness import Failure, finish, until
from nodes import ask_lake, find, kill, start
from shards_kit import damage_file_with, two_apps, write_note

store = S3()
with two_apps(store) as c:

    def has_jobs(count: int) -> bool:
        return bool(ask_lake(c, "field", "SELECT count(*) FROM jobs")["rows"] == [[count]])

    damage_file_with(store, write_note(c), write_note(c))
    c.rows("acme", "INSERT INTO jobs VALUES (2)")
    assert until(lambda: has_jobs(2), 20), "the lake stopped before the trigger"
    if "--restart" in sys.argv:
        kill(find(c, "lake"))
        start(c, find(c, "lake"))
    else:
        c.manage("POST", "lake/reshard", {"shards": 4})
    c.rows("bolt", "INSERT INTO notes(body) VALUES (NULL)")
    c.rows("acme", "INSERT INTO jobs VALUES (3)")
    try:
        rows = c.lake("field", "SELECT count(*) FROM jobs")
    except Failure as failure:
        finish(False, f"the sound app's query got {failure}")
    finish(rows == [[3]], f"the lake has {rows} jobs")
