"""A leader whose disk can't read its pages fails a read, ends, or goes on leading (D2)."""

from edge_kit import attempt
from failing_kit import EVERY_PAGE, failing, is_well, loaded_cluster, packs
from harness import finish, until
from nodes import is_running, leader

with loaded_cluster() as c:
    right, home = c.rows("acme", EVERY_PAGE), leader(c, "acme")
    packs(home)
    with failing("read", home, "groups"):
        got = attempt(c, "acme", EVERY_PAGE, patience=60)
        moved = until(
            lambda: c.manage("GET", "databases/acme")["leader"] not in (None, home["name"]), 30
        )
    finish(
        got == right and moved and is_running(home) and is_well(c),
        f"expected {right}, got {got}. Another leads: {moved}. It runs: {is_running(home)}",
    )
