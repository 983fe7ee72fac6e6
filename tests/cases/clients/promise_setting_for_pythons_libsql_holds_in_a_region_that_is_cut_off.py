"""A region that is cut off takes and refuses Python's `libsql` as before, even after all its edges have restarted."""

import sys

import nodes
from connectors_kit import need
from harness import CHECKOUT, Cluster, finish, until

sys.path += map(str, CHECKOUT.glob("tests/clients/.venv/lib/*/site-packages"))
libsql = need("libsql")
EXPECTED = {"of-old": "ok", "of-new": "refused", "allowed": "ok", "plain": "refused"}


def outcome(c: Cluster, db: str) -> str:
    try:
        libsql.connect(f"{c.url}/db/{db}/").execute("SELECT 1").fetchall()
    except ValueError as error:
        return "refused" if "An operator can allow" in str(error) else str(error)
    return "ok"


with nodes.three_regions("--lakes", 1) as c:
    for app in ("old", "new"):
        c.publish(app, 1, "CREATE TABLE t(a)")
        c.create(f"of-{app}", app)
    c.create("allowed")
    c.create("plain")
    c.cli("schema", "python-libsql", "old", "--allow").check_returncode()
    c.cli("db", "python-libsql", "allowed", "--allow").check_returncode()
    assert "schema python-libsql" in c.cli("db", "python-libsql", "of-new", "--allow").stderr
    assert "NOT_FOUND" in c.cli("db", "python-libsql", "none", "--allow").stderr
    edges = nodes.find(c, "edge")
    near = [it for it in edges if it["region"] == c.region]
    assert until(lambda: {db: outcome(c, db) for db in EXPECTED} == EXPECTED, 60)
    for other in {it["region"] for it in edges} - {c.region}:
        nodes.dev(c, "cut", c.region, other)
    nodes.kill(near)
    nodes.start(c, near)
    for db in EXPECTED:
        assert until(lambda: outcome(c, db) in ("ok", "refused"), 120), outcome(c, db)  # noqa: B023
    got = {db: outcome(c, db) for db in EXPECTED}
    finish(got == EXPECTED, f"it gave {got}")
