"""A query fails, and never turns to the spare, if a shared file over 1 MiB is lost after a count has read its keys.

docs/lake.md says that a spare covers "any damage to it from then on, and its loss". With --control the lake node restarts
after the loss, so that it has nothing of the file in its cache.
"""

import time

from harness import Failure, finish, until
from nodes import find, kill, start, status
from slow_store_kit import Store, lake_on
from wide_kit import CONTROL, count_to, create_many, run_all

TABLES, store = [f"t{n}" for n in range(8)], Store()


def twins() -> list[list[str]]:
    alike: dict[bytes, list[str]] = {}
    for key, content in list(store.objects.items()):
        if "shards/" in key and len(content) > 1 << 20:
            alike.setdefault(content, []).append(key)
    return [it for it in alike.values() if len(it) == 2]


with lake_on(store, 1) as c:
    c.publish(
        "field", 1, "".join(f"CREATE TABLE {t}(id INTEGER PRIMARY KEY, note BLOB);" for t in TABLES)
    )
    names = create_many(c, "field", 10)
    fill = count_to(200) + "REPLACE INTO {} SELECT i, randomblob(300) FROM n"
    run_all(c, ((name, *map(fill.format, TABLES)) for name in names))
    c.lake("field", "SELECT 1")
    assert until(twins, 150), "no spare was made"
    time.sleep(2)  # for the other files' spares
    files = [file for file, _ in twins()]  # in the order in which they were put
    assert c.lake("field", "SELECT count(*) FROM t3") == [[2000]]
    for file in files:
        store.objects.pop(file, None)
    if CONTROL:
        kill(find(c, "lake"))
        start(c, find(c, "lake"))
    failures = []
    for _ in range(2):  # each is sent again for 30 s
        try:
            assert c.lake("field", "SELECT count(note) FROM t3") == [[2000]]
            finish(not failures, f"the query was answered, after {failures}")
        except Failure as failure:
            failures.append(str(failure))
            time.sleep(2)
    finish(False, f"the queries failed beside a sound spare: {failures[-1]}. Status: {status(c)}")
