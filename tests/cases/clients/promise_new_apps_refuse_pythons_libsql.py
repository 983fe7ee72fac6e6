"""A new app refuses Python's libsql by name until an operator allows it. An app from before the update takes it."""

import os
import sys
import tempfile
from pathlib import Path

from connectors_kit import need
from harness import CHECKOUT, Cluster, cluster, finish, until
from protocol_kit import refusal

sys.path += map(str, CHECKOUT.glob("tests/clients/.venv/lib/*/site-packages"))
libsql = need("libsql")


def write(c: Cluster, db: str) -> str:
    connection = libsql.connect(f"{c.url}/db/{db}/")
    try:
        connection.execute("INSERT INTO t VALUES (1)")
        connection.commit()
    except ValueError as error:
        return str(error)
    return "ok"


def make(c: Cluster, app: str) -> None:
    c.publish(app, 1, "CREATE TABLE t(a)")
    c.create(app, app)


def users(c: Cluster) -> list[str]:
    said = [it["what"] for it in c.manage("GET", "status")["warnings"] if "libsql" in it["what"]]
    return [app for app in ("older", "newer") if any(f" {app} " in it for it in said)]


with tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch, "cluster")
    os.environ["TIDEWATER_SPEAKS"] = "3-3"
    with cluster(folder=folder) as c:
        make(c, "older")
        c.create("plain-older")
    del os.environ["TIDEWATER_SPEAKS"]
    with cluster(folder=folder) as c:
        assert write(c, "older") == "ok"
        early = refusal(lambda: c.manage("PUT", "apps/older/python-libsql", {"allowed": False}))
        assert "finalize first" in early, early
        c.manage("POST", "cluster/finalize", {})
        make(c, "newer")
        c.create("plain-newer")
        for db in ("plain-older", "plain-newer"):
            c.rows(db, "CREATE TABLE t(a)")
        assert write(c, "plain-older") == "ok" and "--allow" in write(c, "plain-newer")
        c.cli("db", "python-libsql", "plain-older", "--refuse").check_returncode()
        assert until(lambda: "--allow" in write(c, "plain-older"), 30)
        said = write(c, "newer")
        assert "package `tidewater`" in said and c.rows("newer", "SELECT * FROM t") == [], said
        assert until(lambda: write(c, "older") == "ok" and users(c) == ["older"], 30)

        c.cli("schema", "python-libsql", "newer", "--allow").check_returncode()
        assert until(lambda: write(c, "newer") == "ok", 30)
        c.cli("schema", "python-libsql", "older", "--refuse").check_returncode()
        assert until(lambda: "package `tidewater`" in write(c, "older"), 30)
        assert "NOT_FOUND" in c.cli("schema", "python-libsql", "none", "--allow").stderr
        finish(until(lambda: users(c) == ["newer"], 30), f"status names {users(c)}")
