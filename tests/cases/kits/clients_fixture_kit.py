"""A stored cluster, with the files of its phones and replicas, which every later version must carry on from.

It has a column that is being converted, one that has been, a rule for sync, and Iceberg tables.
To add one, run this file with `TIDEWATER` naming a release's binary, in a checkout that has that release's
`clients/sync`. A fixture is never written again.
"""

from __future__ import annotations

import json
import subprocess
import tarfile
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from fnmatch import fnmatch
from pathlib import Path

from harness import CHECKOUT, Cluster, Json, Rows, cluster, now, tidewater
from sync_kit import Phone, user_token
from user_kit import iceberg_column

FOLDER = CHECKOUT / "crates/tidewater/tests/fixtures/clients"
OPTIONS = ("--auth", "--lakes", 1, "--retention", "1000y")
LEFT_OUT = ["keys/*.key", "keys/*.pem", "*/ballast", "logs", "dev.log", "cluster.json"]


def triggers(table: str) -> dict[str, str]:
    """The manual's triggers for converting `price` to `cents`."""
    to_cents = f"BEGIN UPDATE {table} SET cents = new.price * 100 WHERE id = new.id; END"
    to_price = f"BEGIN UPDATE {table} SET price = new.cents / 100 WHERE id = new.id; END"
    differs = "WHEN new.price IS NOT new.cents / 100"
    return {
        f"{table}_cents_added": f"AFTER INSERT ON {table} WHEN new.cents IS NULL {to_cents}",
        f"{table}_cents_changed": f"AFTER UPDATE OF price ON {table} {differs} {to_cents}",
        f"{table}_price_added": f"AFTER INSERT ON {table} WHEN new.price IS NULL {to_price}",
        f"{table}_price_changed": f"AFTER UPDATE OF cents ON {table} {differs} {to_price}",
    }


def expand(table: str) -> str:
    made = "".join(f"CREATE TRIGGER {name} {rest};" for name, rest in triggers(table).items())
    return f"ALTER TABLE {table} ADD cents INTEGER; UPDATE {table} SET cents = price * 100; {made}"


RELEASES = [
    """CREATE TABLE quotes(id TEXT PRIMARY KEY, owner TEXT, price INTEGER);
    CREATE TABLE bills(id TEXT PRIMARY KEY, price INTEGER, total DECIMAL(10, 2), due DATETIME);
    PRAGMA sync = 'quotes by owner'; PRAGMA sync = 'bills whole';""",
    expand("quotes"),
    "".join(f"DROP TRIGGER {it};" for it in triggers("quotes")) + "ALTER TABLE quotes DROP price",
    expand("bills"),
]
ACROSS = [
    "SELECT _db, id, cents FROM quotes ORDER BY 1, 2",
    "SELECT _db, sum(total), max(due) FROM bills GROUP BY 1 ORDER BY 1",
    "SELECT _db, _lsn, _op, id FROM history.bills ORDER BY 1, 2, 3, 4",
]
REPLICA = """
import json, libsql, sys
file, url, token, sql = sys.argv[1:]
db = libsql.connect(file, sync_url=url, auth_token=token)
db.sync()
print(json.dumps(db.execute(sql).fetchall()))
db.close()
"""


def phone(c: Cluster, version: int, user: str) -> Phone:
    file = c.folder / f"clients/{user}.db"
    return Phone(c, f"acme/schema/{version}", user_token(c, "acme", user), file)


def replica(c: Cluster, version: int, sql: str) -> Rows:
    """Syncs libSQL's file for this version, and reads it."""
    file, url = c.folder / f"clients/replica-{version}.db", f"{c.url}/db/acme/schema/{version}/"
    python = CHECKOUT / "tests/clients/.venv/bin/python"
    words = [str(it) for it in (python, "-c", REPLICA, file, url, c.token, sql)]
    return list(json.loads(subprocess.run(words, stdout=subprocess.PIPE, check=True).stdout))


def fill(c: Cluster) -> Json:
    """Leaves each phone with a transaction to push, and `asleep` at the first version."""
    (c.folder / "clients").mkdir()
    c.publish("field", 1, RELEASES[0])
    for name in ("acme", "asleep"):
        c.create(name, "field")
        c.rows(name, "INSERT INTO quotes VALUES ('a', 'ann', 5), ('b', 'bob', 7)")
        c.rows(name, "INSERT INTO bills VALUES ('x', 3, 19.99, '2027-01-05 09:00:00')")
    ann = phone(c, 1, "ann")
    assert ann.sync() is None
    ann.sql("INSERT INTO quotes VALUES ('pushed', 'ann', 1)")
    assert ann.sync() is None
    for version, sql in enumerate(RELEASES[1:], 2):
        c.publish("field", version, sql)
    c.rows("acme/schema/4", "INSERT INTO quotes VALUES ('c', 'bob', 1250)")
    bob = phone(c, 4, "bob")
    assert bob.sync() is None
    ann.transaction("UPDATE quotes SET price = 9 WHERE id = 'a'", "UPDATE bills SET price = 4")
    bob.transaction(
        "INSERT INTO quotes VALUES ('d', 'bob', 300)", "DELETE FROM quotes WHERE id = 'b'"
    )
    ann.close()
    bob.close()
    for version in (1, 4):
        assert replica(c, version, "SELECT count(*) FROM quotes") == [[4]]
    assert iceberg_column(c, "field", "quotes", "cents")
    c.lake("field", "SELECT 1", now())
    snapshot = c.manage("GET", "lake")["snapshot"]
    return {"snapshot": snapshot, "answers": [c.lake("field", it, snapshot) for it in ACROSS]}


def write() -> None:
    archive = FOLDER / f"{tidewater('--version').stdout.split()[1]}.tar.gz"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "cluster")
        with cluster(*OPTIONS, folder=folder) as c:
            (folder / "answers.json").write_text(json.dumps(fill(c)))
        config = folder / "cluster.toml"
        config.write_text(config.read_text().replace(f"{folder}/", ""))
        # No key is kept, so the cluster's id, which comes from one, is written down.
        label = (folder / "us-east-1/cluster").read_text()
        (folder / "keys/cluster.id").write_text(label.split()[0])

        def kept(file: tarfile.TarInfo) -> tarfile.TarInfo | None:
            return None if any(fnmatch(file.name, f"./{it}") for it in LEFT_OUT) else file

        FOLDER.mkdir(exist_ok=True)
        with tarfile.open(archive, "x:gz") as tar:
            tar.add(folder, ".", filter=kept)


@contextmanager
def opened(archive: Path) -> Iterator[tuple[Cluster, Json]]:
    """The fixture's cluster on the present binary, and what it answered."""
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "cluster")
        with tarfile.open(archive) as tar:
            tar.extractall(folder)
        with cluster(*OPTIONS, folder=folder) as c:
            c.cli("status", "--wait", 60)
            yield c, json.loads((folder / "answers.json").read_text())


if __name__ == "__main__":
    write()
