"""A restore needs `--with-release` across `price * rate`, though the price can be worked out again.

Promise: C5. It is still refused if the conversion rounds, or if the rate goes too.
"""

from harness import cluster, finish
from schemas_kit import Workspace

SCHEMA: str = (
    "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price INT, rate REAL); CREATE TABLE log(x);"
)
IS_SOUND: dict[str, bool] = {
    "price * rate": True,
    "100 * price / rate": True,
    "price - rate": True,
    "price / 10 * rate": False,
    "price * rate; ALTER TABLE jobs DROP rate": False,
}

with cluster() as c:
    passed: dict[str, bool] = {}
    for n, total in enumerate(IS_SOUND):
        w = Workspace(c, SCHEMA, f"shop{n}")
        w.write("INSERT INTO jobs VALUES (1, 52, 1.1), (2, 57, 0.9), (3, 31, 2.5), (4, 0, 3)")
        then = w.moment()
        w.publish(
            f"ALTER TABLE jobs ADD total REAL; UPDATE jobs SET total = {total};"
            "ALTER TABLE jobs DROP price;"
        )
        w.write("INSERT INTO log VALUES (1)", version=w.version)
        done = c.cli("db", "restore", w.name, then)
        assert done.returncode == 0 or "can't all be found" in done.stderr, done.stderr
        passed[total] = done.returncode == 0
finish(passed == IS_SOUND, f"these restores went through: {passed}")
