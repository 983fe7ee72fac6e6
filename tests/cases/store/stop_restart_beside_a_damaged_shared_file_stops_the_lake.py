"""A lake node's restart beside a damaged shared file stops the lake for every app, and all erasures.

P8 and ER3. One bit of one note's value is flipped. The shared file also has the log's lane, under the same checksum, so
the shard can't be loaded again. With --control, nothing is damaged.
"""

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
    kill(find(c, "lake"))
    start(c, find(c, "lake"))
    c.rows("bolt", "INSERT INTO notes(body) VALUES (NULL)")
    c.rows("acme", "INSERT INTO jobs VALUES (3)")
    try:
        rows = c.lake("field", "SELECT count(*) FROM jobs")
    except Failure as failure:
        finish(False, f"the sound app's query got {failure}")
    finish(rows == [[3]], f"the lake has {rows} jobs")
