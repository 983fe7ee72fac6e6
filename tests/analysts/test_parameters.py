"""A bound value gives the answer that its literal does."""

import asyncio
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from typing import Any

import asyncpg
import psycopg
import pytest

from conftest import Cluster

ACME = "FROM jobs WHERE _db = 'acme'"


def ask(cluster: Cluster, sql: str, *values: object, binary: bool = False) -> Any:  # noqa: ANN401
    with psycopg.connect(cluster.address()) as db:
        return db.execute(sql, values, binary=binary).fetchall()[0]


@pytest.mark.parametrize("mark", ["%t", "%b"])
def test_decimals_keep_their_digits(cluster: Cluster, mark: str) -> None:
    for digits in [
        "0.05",
        "-12345.678900",
        "0.00001",
        "100000000",
        "0",
        "1234567890123456789012.5",
    ]:
        assert ask(cluster, f"SELECT {mark}::text", Decimal(digits)) == (digits,)
    assert ask(cluster, f"SELECT {mark}", Decimal("1e-40")) == (1e-40,)
    assert ask(cluster, f"SELECT 7 / {mark}", Decimal(2)) == (3.5,)
    costs = [Decimal("1.5"), None, Decimal("2.50"), Decimal(20), Decimal("3.499")]
    for cast in ["", "::float8[]"]:
        assert ask(cluster, f"SELECT sum(id) {ACME} AND cost = ANY({mark}{cast})", costs) == (23,)


@pytest.mark.parametrize("mark", ["%t", "%b"])
def test_text_and_instants_arrive_whole(cluster: Cluster, mark: str) -> None:
    for text in ["''", "a\\'b", "{a,b}", "NULL", " x ", "", "007", "2020-01-06 +01"]:
        assert ask(cluster, f"SELECT {mark}, {mark} || ''", text, text) == (text, text)
    at = datetime(2026, 1, 2, 3, tzinfo=UTC)
    assert ask(cluster, f"SELECT {mark}", at) == (at,)


@pytest.mark.parametrize("binary", [False, True])
def test_numerics_of_any_length_are_sent(cluster: Cluster, binary: bool) -> None:
    for digits in ["-1234567890123456789012345678.50", "0.00", "0.000012", "10000.0"]:
        scale = len(digits.split(".")[1])
        [sent] = ask(cluster, f"SELECT '{digits}'::numeric(38, {scale})", binary=binary)
        assert str(sent) == digits
    assert ask(cluster, f"SELECT ARRAY[id / 3.0] {ACME} AND id = 1", binary=binary) == ([1 / 3],)
    with pytest.raises(psycopg.Error, match="28 digits"):
        ask(cluster, f"SELECT ARRAY['{10**29}'::numeric(38, 0)]", binary=binary)


def test_lists_of_times(cluster: Cluster) -> None:
    days, instants = [date(2026, 1, 2)], [datetime(2026, 1, 2, 3, tzinfo=UTC)]
    sql = "SELECT date '2026-01-02' = ANY(%s), timestamptz '2026-01-02 04:00+01' = ANY(%s)"
    assert ask(cluster, sql, days, instants) == (True, True)


def test_a_number_with_no_type_beside_a_column_with_none(cluster: Cluster) -> None:
    assert ask(cluster, f"SELECT count(*) {ACME} AND cost < %s", "3") == (2,)
    assert ask(cluster, f"SELECT count(*) {ACME} AND summary < %s", "3") == (0,)


@pytest.mark.parametrize("binary", [False, True])
def test_null_intervals_and_the_end_of_a_day(cluster: Cluster, binary: bool) -> None:
    sql = "SELECT NULL::interval, interval '1 hour', time '10:00:00.25', NULL::time"
    expected = (None, timedelta(hours=1), time(10, 0, 0, 250_000), None)
    assert ask(cluster, sql, binary=binary) == expected
    with pytest.raises(psycopg.DataError, match="24"):
        ask(cluster, "SELECT time '24:00'", binary=binary)


def test_described_statements_take_ordinary_values(cluster: Cluster) -> None:
    async def check() -> None:
        db = await asyncpg.connect(cluster.address())
        at = datetime(2026, 1, 2, 3, tzinfo=UTC)
        cases: list[tuple[str, list[object], object]] = [
            ("SELECT count(*) FROM sizes WHERE jobs >= $1", [290.5], 2),
            ("SELECT count(*) FROM sizes WHERE jobs = ANY($1)", [[290.5, 300]], 2),
            ("SELECT $1::numeric * 2", [Decimal("1.25")], 2.5),
            ("SELECT max(jobs) * $1 FROM sizes", [10**15 + 1], 300 * (10**15 + 1)),
            ("SELECT max(jobs) * $1 FROM sizes", [Decimal("-0.25")], -75),
            ("SELECT $1 / max(jobs) FROM sizes", [Decimal("0.00375")], Decimal("0.0000125")),
            ("SELECT max(jobs) - $1 FROM sizes", [300], 0),
            (f"SELECT count(*) {ACME} AND id < $1 AND cost < $1", [2.75], 2),
            (f"SELECT count(*) {ACME} AND (cost < $1 OR id = $1) AND id > $2", [3, 1], 2),
            (f"SELECT sum(id) * $1 {ACME} AND id < 3", [1.5], 4.5),
            (f"SELECT sum(id) / $1 {ACME} AND id < $2", [2, 3], 1),
            (f"SELECT count(*) {ACME} AND id < 3 HAVING sum(id) >= $1", [3.5], None),
            (f"SELECT id / $1 {ACME} AND cost > $1 AND id = 3", [2], 1),
            ("SELECT $1::timestamptz", [at], at),
            ("SELECT count(*) FROM generate_series($1, $2)", [2, 4], 3),
            (f"SELECT lead(id, $1) OVER (ORDER BY id) {ACME} AND id > $2 ORDER BY id", [2, 5], 8),
            (f"SELECT ntile($1) OVER (ORDER BY id) {ACME} ORDER BY id DESC", [4], 4),
        ]
        for sql, values, expected in cases:
            assert await db.fetchval(sql, *values) == expected, sql
        await db.close()

    asyncio.run(check())
