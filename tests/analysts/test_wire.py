"""The Postgres protocol, message by message. PostgreSQL gives the same replies to each exchange."""

import socket
import struct
from collections.abc import Iterator, Sequence

import pytest

from conftest import Cluster

SERIES = "SELECT * FROM generate_series(1, {})"
NAME = "SHOW application_name"


def message(kind: str, *parts: bytes | str) -> bytes:
    body = b"".join(part.encode() + b"\0" if isinstance(part, str) else part for part in parts)
    return kind.encode() + struct.pack("!i", len(body) + 4) + body


def query(sql: str) -> bytes:
    return message("Q", sql)


def parse(sql: str, name: str = "") -> bytes:
    return message("P", name, sql, b"\0\0")


def bind(statement: str = "", portal: str = "", values: Sequence[bytes] = ()) -> bytes:
    sized = [struct.pack("!i", len(value)) + value for value in values]
    return message("B", portal, statement, struct.pack("!hh", 0, len(values)), *sized, b"\0\0")


def execute(portal: str = "", rows: int = 0) -> bytes:
    return message("E", portal, struct.pack("!i", rows))


SYNC = message("S")


class Wire:
    def __init__(self, port: int, token: str, **parameters: str) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=60)
        self.replies = self.socket.makefile("rb")
        pairs = {"user": "analyst", "database": "field"} | parameters
        words = [word for pair in pairs.items() for word in pair]
        self.socket.sendall(message("", b"\0\3\0\0", *words, b"\0") + message("p", token))
        self.greeting = self.until_ready()

    def next(self) -> str:
        """A message's letter, with its first value, its SQLSTATE, its tag or its status."""
        kind, length = struct.unpack("!ci", self.replies.read(5))
        body = self.replies.read(length - 4)
        detail = {
            b"D": body[6:],
            b"E": body.partition(b"\0C")[2][:5],
            b"C": body[:-1],
            b"S": body[:-1].replace(b"\0", b"="),
            b"Z": body,
        }.get(kind)
        return str((kind if detail is None else kind + b":" + detail).decode())

    def until_ready(self) -> list[str]:
        replies = [self.next()]
        while not replies[-1].startswith("Z"):
            replies.append(self.next())
        return replies

    def ask(self, *messages: bytes) -> str:
        self.socket.sendall(b"".join(messages))
        return " ".join(self.until_ready())


@pytest.fixture
def wire(cluster: Cluster) -> Iterator[Wire]:
    wire = Wire(cluster.postgres_port, cluster.token, application_name="first")
    yield wire
    wire.socket.close()


def test_an_error_ends_a_simple_query_and_undoes_it(wire: Wire) -> None:
    failing = "SELECT 1 / (n - 1) FROM generate_series(1, 1) AS t(n)"
    replies = wire.ask(query(f"SET application_name = a; {failing}; SET application_name = b"))
    assert replies.startswith("C:SET T E:") and replies.count("C:") == 1
    assert wire.ask(query(NAME)) == "T D:first C:SHOW Z:I"
    assert wire.ask(query(f"BEGIN; {failing}; ROLLBACK")).endswith("Z:E")
    assert wire.ask(query("SELECT 1")) == "E:25P02 Z:E"
    assert wire.ask(parse("SELECT 1"), bind(), execute(), SYNC).endswith("E:25P02 Z:E")
    assert wire.ask(query("COMMIT")) == "C:ROLLBACK Z:I"


def test_settings_follow_savepoints_and_are_announced(wire: Wire) -> None:
    first = wire.ask(query("BEGIN; SET application_name = a; SAVEPOINT s"))
    assert first.endswith("S:application_name=a Z:T")
    assert wire.ask(query("SET application_name = b; SELECT nothing")).endswith("Z:E")
    assert wire.ask(query(f"ROLLBACK TO s; {NAME}")).startswith("C:ROLLBACK T D:a C:SHOW")
    assert wire.ask(query("COMMIT AND CHAIN")) == "C:COMMIT Z:T"
    reset = wire.ask(query("RESET application_name; COMMIT"))
    assert reset == "C:RESET C:COMMIT S:application_name=first Z:I"


def test_portals_are_suspended_and_end_with_their_transaction(wire: Wire) -> None:
    wire.ask(query("BEGIN"))
    start = parse(SERIES.format(3), "s"), bind("s", "p"), execute("p", 2), SYNC
    assert wire.ask(*start) == "1 2 D:1 D:2 s Z:T"
    assert wire.ask(execute("p", -1), SYNC) == "D:3 C:SELECT 1 Z:T"
    assert wire.ask(execute("p"), SYNC) == "C:SELECT 0 Z:T"
    wire.ask(query("COMMIT"))
    assert wire.ask(execute("p"), SYNC) == "E:34000 Z:I"
    assert wire.ask(parse("SELECT 2", "s"), SYNC) == "E:42P05 Z:I"
    assert wire.ask(bind("s", values=[b"1"]), SYNC) == "E:08P01 Z:I"
    assert wire.ask(query("DEALLOCATE s")) == "C:DEALLOCATE Z:I"
    assert wire.ask(bind("s"), SYNC) == "E:26000 Z:I"
    assert wire.ask(parse(""), bind(), message("D", b"P", ""), execute(), SYNC) == "1 2 n I Z:I"


def test_a_cursor_is_a_portal_and_may_be_binary(wire: Wire) -> None:
    wire.ask(query(f"BEGIN; DECLARE c CURSOR WITH HOLD FOR {SERIES.format(3)}"))
    assert wire.ask(execute("c", 1), SYNC) == "D:1 s Z:T"
    binary = wire.ask(query("DECLARE b BINARY CURSOR FOR SELECT 65::bigint; FETCH 1 FROM b"))
    assert binary == "C:DECLARE CURSOR T D:\0\0\0\0\0\0\0A C:FETCH 1 Z:T"
    wire.ask(query("ROLLBACK"))
    assert wire.ask(query("FETCH 1 FROM c")).startswith("E:")


def test_values_are_spelled_as_in_postgres(wire: Wire) -> None:
    assert "D:-Infinity " in wire.ask(query("SELECT '-inf'::float8"))
    text = parse("SELECT $1 || ''"), bind(values=[b'{"a": 1, "b": 2}']), execute(), SYNC
    assert wire.ask(*text) == '1 2 D:{"a": 1, "b": 2} C:SELECT 1 Z:I'
    for item in ["NULL", 'a, "b"']:
        array = bind(values=[rb'{"NULL","a, \"b\""}'])
        assert "D:t" in wire.ask(parse(f"SELECT '{item}' = ANY($1)"), array, execute(), SYNC)
    assert "D:t" in wire.ask(parse("SELECT 9 < $1"), bind(values=[b"10"]), execute(), SYNC)


def test_tidewater_sends_a_portals_rows_before_it_has_them_all(wire: Wire) -> None:
    wire.socket.sendall(parse(SERIES.format(10**12)) + bind() + execute() + SYNC)
    assert [wire.next() for _ in range(4)] == ["1", "2", "D:1", "D:2"]


def test_tidewater_refuses_text_that_a_client_would_cut_short(wire: Wire) -> None:
    assert wire.ask(query("SELECT 'a' || chr(0) || 'b'")) == "T E:22021 Z:I"


def test_tidewater_takes_the_moment_at_startup(cluster: Cluster) -> None:
    at, count = cluster.old_snapshot, query("RESET ALL; SELECT count(*) FROM jobs")
    then = cluster.query("SELECT count(*) FROM jobs", at)[0][0]
    spaced = rf"-c application_name=a\ b --tidewater.at={at}"
    for parameters in [{"tidewater.at": str(at)}, {"options": spaced}]:
        wire = Wire(cluster.postgres_port, cluster.token, client_encoding="LATIN1", **parameters)
        assert "S:client_encoding=UTF8" in wire.greeting
        assert f" D:{then} " in wire.ask(count)
    assert " D:a b " in wire.ask(query(NAME))


def last_words(wire: Wire, sent: bytes) -> str:
    """The SQLSTATE with which the server then hangs up."""
    wire.socket.sendall(sent)
    error = wire.next()
    assert wire.replies.read() == b""
    return error


@pytest.mark.parametrize("whole", [parse("SELECT $1"), bind(values=[b"1"]), execute(), query("")])
def test_a_message_that_lacks_a_field_ends_the_connection(cluster: Cluster, whole: bytes) -> None:
    for kept in range(5, len(whole)):
        wire = Wire(cluster.postgres_port, cluster.token)
        assert last_words(wire, message(chr(whole[0]), whole[5:kept])) == "E:08P01"
        wire.socket.close()


def test_a_huge_message_is_refused_before_it_is_read(wire: Wire) -> None:
    assert last_words(wire, b"Q" + struct.pack("!i", 600 << 20)) == "E:08P01"


@pytest.mark.parametrize(
    ("password", "refusal"),
    [(message("p", "not a token"), b"28P01"), (b"p" + struct.pack("!i", 20_000), b"08P01")],
)
def test_nothing_is_read_of_a_client_that_was_refused(
    cluster: Cluster, password: bytes, refusal: bytes
) -> None:
    with socket.create_connection(("127.0.0.1", cluster.postgres_port), timeout=60) as stranger:
        greeting = message("", b"\0\3\0\0", "user", "field", b"\0")
        stranger.sendall(greeting + password + query("not SQL"))
        replies = stranger.makefile("rb").read()
    assert refusal in replies and replies.count(b"\0C") == 1 and b"Z\0\0\0\5" not in replies
