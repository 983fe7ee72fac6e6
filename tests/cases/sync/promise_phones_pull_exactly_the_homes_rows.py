"""After each pull a file has the home's rows of one LSN, by changes where it can and else by a snapshot."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, cluster
from protocol_kit import File, refusal, run_all, workspace

KINDS = """
CREATE TABLE a(id TEXT PRIMARY KEY COLLATE NOCASE, u UNIQUE, r REAL, size AS (length(u)) STORED);
CREATE TABLE b(x, y COLLATE NOCASE, v, PRIMARY KEY(y COLLATE BINARY, x DESC)) WITHOUT ROWID;
CREATE TABLE c(v, [odd " name]);
CREATE TABLE d(id INTEGER PRIMARY KEY, v ANY NOT NULL ON CONFLICT REPLACE DEFAULT 1) STRICT;
CREATE VIRTUAL TABLE docs USING fts5(body);
"""


def counting(count: int) -> str:
    return f"WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT {count}) "


def every_kind_of_table_follows_by_changes(c: Cluster) -> None:
    f = workspace(c, "kinds", KINDS)
    assert sorted(f.tables) == ["a", "b", "c", "d"]
    for statements in [
        ["INSERT INTO a VALUES ('k', 1, 2), ('l', 2, 0.5)", "INSERT INTO d VALUES (1, '007')"],
        [counting(900) + "INSERT INTO b SELECT i / 2, iif(i % 2, 'y', 'Y'), i FROM n"],
        ["INSERT INTO c VALUES (1, 1), (1, 1)", "INSERT INTO docs VALUES ('text')"],
        ["UPDATE a SET id = 'K' WHERE u = 1", "UPDATE b SET x = -x - 1 WHERE v < 9"],
        ["UPDATE a SET u = -u", "UPDATE a SET u = 3 + u", "DELETE FROM c WHERE rowid = 1"],
        ["INSERT INTO a(id) VALUES ('brief')", "DELETE FROM a WHERE id = 'brief'"],
    ]:
        for sql in statements:
            c.rows("kinds", sql)
        assert not f.pull(), statements
        f.check()
    assert "brief" not in str(f.lines)
    c.rows("kinds", "INSERT INTO a(id, u) VALUES (NULL, 8), (NULL, 9)")
    assert f.pull()
    f.check()


def a_snapshot_under_writes_is_of_one_moment(c: Cluster) -> None:
    table = "CREATE TABLE {}(id TEXT PRIMARY KEY, n INTEGER, pad);"
    workspace(c, "busy", "".join(map(table.format, "ab")))
    c.rows("busy", counting(4000) + "INSERT INTO a SELECT i, 1, zeroblob(1000) FROM n")
    c.rows("busy", counting(9) + "INSERT INTO b SELECT 'big' || i, 0, zeroblob(5000000) FROM n")
    move = "UPDATE a SET id = hex(randomblob(8)), rowid = random() WHERE abs(random()) % 400 = 0"
    stop = threading.Event()

    def write() -> None:
        while not stop.is_set():
            c.rows("busy", move)

    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write)
        try:
            files = [File(c, "busy") for _ in range(3)]
        finally:
            stop.set()
        writing.result()
    for f in files:
        assert f.rows("SELECT (SELECT sum(n) FROM a), count(*) FROM b") == [[4000, 9]]
        assert not f.pull()
        ids = "SELECT id FROM a ORDER BY 1"
        assert f.rows(ids) == c.rows("busy", ids)


def an_older_version_holds_what_later_ones_allow(c: Cluster) -> None:
    f = workspace(c, "older", "CREATE TABLE t(k TEXT PRIMARY KEY, u UNIQUE, n INTEGER NOT NULL)")
    rebuild = """CREATE TABLE new(k TEXT, u, n {}, PRIMARY KEY({})); INSERT INTO new SELECT k, u, n
                 FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t"""
    steps = [
        ("ALTER TABLE t ADD later", "INSERT INTO t VALUES ('a', 1, 7, 'hidden')", False),
        ("UPDATE t SET n = n + 1", "SELECT * FROM t", True),
        (rebuild.format("TEXT", "k"), "INSERT INTO t VALUES ('b', 1, '007'), ('c', 1, NULL)", True),
        (rebuild.format("TEXT", "k, u"), "INSERT INTO t VALUES ('b', 2, '')", True),
    ]
    for version, (release, sql, is_snapshot) in enumerate(steps, 2):
        c.publish("older", version, release)
        c.rows("older", sql)
        assert f.pull() == is_snapshot, release
        assert "hidden" not in str(f.lines)
        f.check()
    assert "primary key" in f.tables["t"]["read_only"]
    f.path = "older/schema/2"
    assert f.pull() and f.version == 2
    c.manage("PUT", "apps/older/versions/6", {"sql": "", "retire_before": 5})
    assert "VERSION_RETIRED" in refusal(f.pull)


def a_rebuild_may_add_rowids(c: Cluster) -> None:
    table = "CREATE TABLE {}(k TEXT NOT NULL PRIMARY KEY, v) {};"
    copy = "INSERT INTO new SELECT * FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t"
    f = workspace(c, "rowids", table.format("t", "WITHOUT ROWID"))
    c.rows("rowids", counting(300) + "INSERT INTO t SELECT i, i FROM n")
    c.publish("rowids", 2, table.format("new", "") + copy)
    assert f.write("update", "t", "7", v="changed") is None
    c.rows("rowids", "DELETE FROM t WHERE k = '8'")
    for file in f, File(c, f.path):
        file.pull()
        file.check()


def doubt_gives_a_snapshot(c: Cluster) -> None:
    c.create("own")
    c.rows("own", "CREATE TABLE t(k TEXT PRIMARY KEY)")
    f = File(c, "own")
    assert f.write("insert", "t", k="first") is None
    assert not f.pull() and list(f.tables) == ["t"]
    signature = f.state["cursor"].split(".")[1]
    for cursor in f"1.{signature}", f"999.{signature}", "", "nonsense":
        assert f.pull(cursor=cursor)
    c.rows("own", "ALTER TABLE t ADD v DEFAULT 4")
    assert f.pull()
    c.rows("own", counting(5) + "INSERT INTO t SELECT i, zeroblob(4000000) FROM n")
    assert f.pull()
    assert f.rows("SELECT count(*) FROM t") == [[6]]


def a_new_token_goes_on_from_the_cursor(c: Cluster) -> None:
    f = workspace(c, "tokens", "CREATE TABLE t(k TEXT PRIMARY KEY)")
    c.rows("tokens", "INSERT INTO t VALUES ('a')")
    f.token = c.manage("POST", "tokens", {"db": "tokens"})["token"]
    assert not f.pull()
    f.check()


def a_long_poll_waits_for_a_write(c: Cluster) -> None:
    f = workspace(c, "polls", "CREATE TABLE t(k TEXT PRIMARY KEY)")
    began = time.monotonic()
    assert not f.pull(wait_ms=500) and time.monotonic() - began >= 0.5
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(lambda: f.pull(wait_ms=30_000))
        time.sleep(0.5)
        c.rows("polls", "INSERT INTO t VALUES ('a')")
        assert not waiting.result(timeout=25)
    assert f.rows("SELECT k FROM t") == [["a"]]


with cluster("--auth") as c:
    run_all(
        c,
        [
            every_kind_of_table_follows_by_changes,
            a_snapshot_under_writes_is_of_one_moment,
            an_older_version_holds_what_later_ones_allow,
            a_rebuild_may_add_rowids,
            doubt_gives_a_snapshot,
            a_new_token_goes_on_from_the_cursor,
            a_long_poll_waits_for_a_write,
        ],
    )
