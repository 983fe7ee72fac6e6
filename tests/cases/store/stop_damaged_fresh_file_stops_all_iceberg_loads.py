"""One damaged fresh file gets every other app's Iceberg loads refused.

H13: Iceberg's tables are half a minute old. The file's shard can't be shredded past it, and every app is shown the
same snapshot. With --control, no file is damaged.
"""

from disks_kit import S3
from nodes import find, kill, start
from shards_kit import damage_file_with, judge_iceberg, two_apps, write_note

store = S3()
with two_apps(store) as c:
    note = write_note(c)
    kill(find(c, "lake"))
    damage_file_with(store, note)
    start(c, find(c, "lake"))
    judge_iceberg(c, 90, may_refuse=False)
