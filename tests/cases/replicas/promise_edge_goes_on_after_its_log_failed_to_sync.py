"""An edge goes on after its disk has failed a sync of its log, or loses a write by it (D3)."""

from edge_kit import attempt
from failing_kit import failing, is_well, loaded_cluster
from harness import finish, until
from nodes import is_running, leader, start

with loaded_cluster() as c:
    home = leader(c, "acme")
    with failing("sync", home, "log"):
        wrote = attempt(c, "acme", "INSERT INTO jobs VALUES (0, 1)")
        stopped = until(lambda: not is_running(home), 20)
    start(c, [home])
    well = is_well(c)
    ((count,),) = c.rows("acme", "SELECT count(*) FROM jobs")
    finish(
        stopped and well and count in ([50_001] if wrote == [] else [50_000, 50_001]),
        f"it stopped: {stopped}, and rejoined: {well}. The write gave {wrote}, and {count} rows",
    )
