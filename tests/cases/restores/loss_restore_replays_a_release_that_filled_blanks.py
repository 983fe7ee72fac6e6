"""A restore passes unasked a release that filled NULLs, or changed blanks, in a column that the moment had.

C5. Each such release must be named, even a backfill, which is the same SQL as a soft delete of every row. One that fills a
new column, or converts values and leaves NULLs, must not be.
"""

from harness import Failure, cluster, finish, now

SCHEMA = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, mark, price INTEGER)"
# The marks of the two rows, the releases, and whether a restore must ask.
CASES = {
    "all-null": ("NULL", "NULL", ["UPDATE jobs SET mark = '2027-01-05'"], True),
    "one-of-two": ("NULL", "NULL", ["UPDATE jobs SET mark = price WHERE id = 1"], True),
    "null-to-zero": ("NULL", "0", ["UPDATE jobs SET mark = 0 WHERE mark IS NULL"], True),
    "empty-to-null": ("''", "'x'", ["UPDATE jobs SET mark = nullif(mark, '')"], True),
    "backfill": ("NULL", "NULL", ["UPDATE jobs SET mark = price * 100"], True),
    "rest": ("NULL", "NULL", ["UPDATE jobs SET mark = id WHERE jobs.mark IS NULL"], True),
    "picked": ("NULL", "NULL", ["UPDATE jobs SET (price, mark) = (price, id) WHERE id"], True),
    "new-column": ("NULL", "1", ["ALTER TABLE jobs ADD due", "UPDATE jobs SET due = 7"], False),
    "converted": ("NULL", "0", ["UPDATE jobs SET mark = mark * 9, price = price * 9"], False),
}

with cluster() as c:
    asked = {}
    for name, (first, second, releases, _) in CASES.items():
        c.publish(name, 1, SCHEMA)
        c.create(name, name)
        c.rows(name, f"INSERT INTO jobs VALUES (1, {first}, 5), (2, {second}, 8)")
        before = now()
        for version, sql in enumerate(releases, 2):
            c.publish(name, version, sql)
        c.rows(f"{name}/schema/{len(releases) + 1}", "INSERT INTO jobs(id) VALUES (3)")
        try:
            c.manage("POST", f"history/{name}/restore", {"at": before})
            asked[name] = False
        except Failure as failure:
            assert failure.code == "CONFLICT" and "--with-release" in failure.message, failure
            asked[name] = True
    finish(asked == {name: it[3] for name, it in CASES.items()}, f"restores asked: {asked}")
