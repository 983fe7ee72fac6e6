"""Each pushed transaction is applied once and whole, or is rejected for good with nothing applied."""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, call, cluster
from protocol_kit import File, refusal, run_all, workspace

JOBS = """
CREATE TABLE jobs(id TEXT PRIMARY KEY, title TEXT UNIQUE, cost INTEGER);
CREATE TABLE parts(id TEXT PRIMARY KEY, job REFERENCES jobs ON DELETE CASCADE);
CREATE TABLE log(what);
CREATE TRIGGER edited AFTER UPDATE ON jobs BEGIN INSERT INTO log VALUES (new.cost); END;
INSERT INTO jobs VALUES ('a', 'Boiler', 0);
"""


def repeats_and_races_apply_once(c: Cluster) -> None:
    f = workspace(c, "races", JOBS, locked=True)
    edits = [f.seal(f.op("update", "jobs", "a", cost=n)) for n in range(40)]
    with ThreadPoolExecutor(8) as pool:
        counts = [5, 40, 12, 40, 1, 33, 40, 20]
        assert list(pool.map(lambda n: f.push(*edits[:n]), counts)) == [(n, None) for n in counts]
    assert c.rows("races", "SELECT what FROM log") == [[n] for n in range(40)]
    assert not f.pull() and f.mark == 40
    f.check()


def conflicts_are_rejected_for_good(c: Cluster) -> None:
    f = workspace(c, "clash", JOBS)
    first = f.seal(f.op("insert", "jobs", id="b", title="Pump"))
    taken = f.seal(f.op("insert", "jobs", id="c"), f.op("insert", "jobs", id="a", title="Mine"))
    later = f.seal(f.op("insert", "jobs", id="d"))
    assert f.push(first, taken, later) == (1, "CONSTRAINT")
    assert c.rows("clash", "SELECT id, title FROM jobs ORDER BY 1") == [
        ["a", "Boiler"],
        ["b", "Pump"],
    ]
    c.rows("clash", "DELETE FROM jobs WHERE id = 'a'")
    assert f.push(first, taken, later) == (1, "CONSTRAINT")
    assert f.push(later) == (1, None)
    assert f.write("update", "jobs", "a", cost=1) == "ROW_MISSING"
    assert f.write("delete", "jobs", "a") is None
    assert f.write("insert", "parts", id="p", job="nobody") == "CONSTRAINT"
    child_first = f.op("insert", "parts", id="p", job="e"), f.op("insert", "jobs", id="e")
    assert f.push(f.seal(*child_first)) == (1, None)
    assert f.write("delete", "jobs", "e") is None
    assert c.rows("clash", "SELECT * FROM parts") == []


def a_skipped_number_is_never_applied(c: Cluster) -> None:
    f = workspace(c, "skips", JOBS)
    one, two, three = (f.seal(f.op("insert", "jobs", id=it)) for it in "xyz")
    assert [f.push(it) for it in (two, one, three)] == [(1, None), (0, "SKIPPED"), (1, None)]
    assert f.push(f.seal()) == (1, None)
    assert c.rows("skips", "SELECT id FROM jobs ORDER BY 1") == [["a"], ["y"], ["z"]]


def no_clause_or_trigger_hides_a_write(c: Cluster) -> None:
    f = workspace(
        c,
        "clauses",
        """CREATE TABLE t(id TEXT PRIMARY KEY ON CONFLICT REPLACE, u UNIQUE ON CONFLICT IGNORE);
        CREATE TABLE s(id TEXT COLLATE NOCASE, v, PRIMARY KEY(id COLLATE BINARY));
        CREATE TABLE seen(id TEXT PRIMARY KEY);
        CREATE TRIGGER see AFTER INSERT ON s BEGIN INSERT OR IGNORE INTO seen VALUES ('s'); END;
        CREATE TRIGGER no BEFORE INSERT ON s WHEN new.v = 'no' BEGIN SELECT RAISE(IGNORE); END;
        CREATE TRIGGER end BEFORE INSERT ON s WHEN new.v = 'end' BEGIN SELECT RAISE(ROLLBACK, 'x'); END;
        INSERT INTO t VALUES ('a', 1); INSERT INTO s VALUES ('k', 0), ('K', 0)""",
    )
    assert f.write("insert", "t", id="a", u=2) == "CONSTRAINT"
    assert f.write("insert", "t", id="b", u=1) == "CONSTRAINT"
    assert f.write("insert", "s", id="b", v=1) is None
    assert f.write("insert", "s", id="c", v="no") == "CONSTRAINT"
    assert f.write("insert", "s", id="c", v="end") == "CONSTRAINT"
    assert f.write("delete", "s", "k") is None
    assert c.rows("clauses", "SELECT id FROM s ORDER BY 1") == [["b"], ["K"]]
    assert c.rows("clauses", "SELECT * FROM t") == [["a", 1]]


def what_cannot_be_synced_is_rejected(c: Cluster) -> None:
    tables = """CREATE TABLE reused(id INTEGER PRIMARY KEY, v);
                CREATE TABLE counted(id INTEGER PRIMARY KEY AUTOINCREMENT, v);"""
    f = workspace(c, "kinds", JOBS + tables, locked=True)
    assert "AUTOINCREMENT" in f.tables["reused"]["read_only"]
    assert f.write("insert", "reused", id=5) == "NOT_WRITABLE"
    assert f.write("insert", "log", what=1) == "NOT_WRITABLE"
    assert f.write("insert", "counted", id=5) is None
    assert f.write("insert", "counted", v=1) == "INVALID"
    assert f.write("insert", "jobs", id=None) == "INVALID"
    assert f.write("update", "jobs", "a", "b", cost=1) == "INVALID"
    assert f.write("update", "jobs", "a", cost="much") == "INVALID"
    assert f.write("update", "jobs", "a", title="x" * (9 << 20)) == "INVALID"
    assert f.push(f.seal({"op": "delete", "table": 999, "key": [1]})) == (0, "SCHEMA_CHANGED")
    assert f.write("update", "jobs", "a", cost=3) is None
    for bad in 1.5, True, {"real": "NaN"}, {"blob": "?"}, 2**63:
        assert "BAD_REQUEST" in refusal(lambda bad=bad: f.write("update", "jobs", "a", cost=bad))
    assert "TOO_LARGE" in refusal(lambda: f.push(*(f.seal() for _ in range(1001))))


def values_keep_their_class_and_bytes(c: Cluster) -> None:
    f = workspace(c, "values", "CREATE TABLE t(id INT PRIMARY KEY, v)")
    values = [None, 2**53 - 1, {"int": str(-(2**63))}, "", "a\0é😀", {"text": "/w=="}]
    values += [{"blob": "AP8="}, *({"real": it} for it in ["2.0", "0.1", "1e300", "-Infinity"])]
    assert f.push(f.seal(*(f.op("insert", "t", id=n, v=v) for n, v in enumerate(values))))[0] == 1
    f.pull()
    for lines in f.lines, File(c, "values").lines:
        rows = sorted(row for it in lines for row in it.get("rows", []))
        assert [row[1] for row in rows] == values, rows


def own_tables_go_by_their_ids(c: Cluster) -> None:
    c.create("own")
    c.rows("own", "CREATE TABLE notes(id TEXT PRIMARY KEY, a, b)")
    f = File(c, "own")
    for sql in "RENAME a TO x", "RENAME b TO a", "RENAME TO memos":
        c.rows("own", f"ALTER TABLE notes {sql}")
    assert f.write("insert", "notes", id="n", a="A", b="B") is None
    assert c.rows("own", "SELECT x, a FROM memos") == [["A", "B"]]
    c.rows("own", "ALTER TABLE memos DROP x")
    assert f.write("update", "notes", "n", a=1) == "SCHEMA_CHANGED"
    c.rows("own", "DROP TABLE memos")
    c.rows("own", "CREATE TABLE notes(id TEXT PRIMARY KEY, a, b)")
    assert f.write("insert", "notes", id="m") == "SCHEMA_CHANGED"


def no_tool_undoes_the_marks(c: Cluster) -> None:
    f, marks = workspace(c, "tools", JOBS), "tidewater_sync_writers"
    edit = f.seal(f.op("update", "jobs", "a", cost=1))
    assert f.push(edit) == (1, None)
    for sql in (
        "DROP TABLE {}",
        "DELETE FROM {}",
        "UPDATE {} SET last = 0",
        "ALTER TABLE {} RENAME TO x",
    ):
        assert "leave that table out" in refusal(lambda it=sql: c.rows("tools", it.format(marks)))
    assert f.push(edit) == (1, None)
    assert c.rows("tools", "SELECT what FROM log") == [[1]]


def any_lasting_failure_is_a_rejection(c: Cluster) -> None:
    stale_index = """CREATE VIRTUAL TABLE search USING fts5(title, content=jobs);
        CREATE TRIGGER gone AFTER DELETE ON jobs BEGIN
          INSERT INTO search(search, rowid, title) VALUES ('delete', old.rowid, old.title); END"""
    f = workspace(c, "stale", JOBS + stale_index)
    assert f.write("delete", "jobs", "a") == "INVALID"
    assert f.write("insert", "jobs", id="b") is None


def a_file_keeps_to_its_database_and_its_token(c: Cluster) -> None:
    f = workspace(c, "tied", JOBS)
    reader = File(c, "tied", c.manage("POST", "tokens", {"db": "tied", "read_only": True})["token"])
    assert "READ_ONLY" in refusal(lambda: reader.write("delete", "jobs", "a"))
    c.manage("DELETE", "databases/tied")
    c.create("tied", "tied")
    assert "another database" in refusal(lambda: f.write("delete", "jobs", "a"))
    assert "another database" in refusal(f.pull)
    assert "BAD_REQUEST" in refusal(lambda: call("POST", f"{c.url}/db/tied/sync/push", {}, c.token))
    assert c.rows("tied", "SELECT id FROM jobs") == [["a"]]


with cluster("--auth") as c:
    run_all(
        c,
        [
            repeats_and_races_apply_once,
            conflicts_are_rejected_for_good,
            a_skipped_number_is_never_applied,
            no_clause_or_trigger_hides_a_write,
            what_cannot_be_synced_is_rejected,
            values_keep_their_class_and_bytes,
            own_tables_go_by_their_ids,
            no_tool_undoes_the_marks,
            any_lasting_failure_is_a_rejection,
            a_file_keeps_to_its_database_and_its_token,
        ],
    )
