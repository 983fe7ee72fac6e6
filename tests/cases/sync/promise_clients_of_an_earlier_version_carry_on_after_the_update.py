"""Phones, replicas, conversions and Iceberg tables that an earlier version stored go on working, before and after finalizing."""

from clients_fixture_kit import ACROSS, FOLDER, opened, phone, replica
from harness import Cluster, Json, finish, until
from user_kit import iceberg_column

PRICES = "SELECT id, price FROM quotes ORDER BY id"
CENTS = "SELECT id, cents FROM quotes ORDER BY id"


def check(c: Cluster, stored: Json, price: int) -> None:
    """`price` is what Ann's phone has given the quote `a`."""
    prices = [["a", price], ["c", 12], ["d", 3], ["pushed", 1]]
    cents = [["a", price * 100], ["c", 1250], ["d", 300], ["pushed", 100]]
    ann, bob = phone(c, 1, "ann"), phone(c, 4, "bob")
    assert [ann.sync(), bob.sync(), ann.sync()] == [None] * 3
    assert ann.sql(PRICES) == [prices[0], prices[3]] and bob.sql(CENTS) == cents[1:3]
    assert bob.sql("SELECT price, cents FROM bills") == [[4, 400]]
    for version, sql, rows in ((1, PRICES, prices), (4, CENTS, cents)):
        assert c.rows(f"acme/schema/{version}", sql) == rows
        assert until(lambda: replica(c, version, sql) == rows, 60)
    assert c.rows("asleep/schema/4", CENTS) == [["a", 500], ["b", 700]]
    assert [c.lake("field", it, stored["snapshot"]) for it in ACROSS] == stored["answers"]
    everywhere = sorted([500, 700, *(it for _, it in cents)])
    assert until(
        lambda: sorted(iceberg_column(c, "field", "quotes", "cents") or []) == everywhere, 90
    )
    ann.sql("UPDATE quotes SET price = price + 1 WHERE id = 'a'")
    ann.close()
    bob.close()


archives = sorted(FOLDER.iterdir())
for archive in archives:
    with opened(archive) as (c, stored):
        check(c, stored, 9)
        assert until(lambda: c.cli("cluster", "finalize").returncode == 0, 60)
        check(c, stored, 10)
        c.cli("db", "verify", "--all").check_returncode()
finish(bool(archives), f"the clients of {len(archives)} earlier versions carry on")
