"""A write-off with `--switched-off` for a second region ends the wait for the first if it is repeated.

ap-south is only cut off, and its write-off waits for its leases. A second region's machines are then
really switched off, and the operator adds that region with `switched_off`. That call rightly goes on
waiting for ap-south. The operator's command is interrupted, and is run again with the same words, as
the manual says. The repeat recovers ap-south's databases at once, so two homes acknowledge writes.

Promise: W3 and P3. docs/recovery.md: "If it is interrupted, `tidewater status` says so until you run it
again." Commit 671ea96d means the flag to speak only of the groups that the call adds. The manual still
asks that "every machine of those groups" is off, so one may also read this as W3's exception.

Cause: `write_off` in crates/history/src/routes/write_off.rs takes the flag for the added groups, or for
all of them if none is added. The first call has fenced the added ones, so its repeat adds none.

With --control, the command is not interrupted.
"""

import subprocess
import time

from harness import Cluster, command, finish, until
from leases_kit import CONTROL, at, create, notes, write
from nodes import dev, find, kill
from outages_kit import regions


def declare_dead(c: Cluster, region: str) -> None:
    for edge in find(c, region):
        assert any(c.cli("cluster", "declare-dead", edge["name"]).returncode == 0 for _ in range(5))


def begin(c: Cluster, *words: str) -> subprocess.Popen[bytes]:
    """Returns once the command has fenced more groups, and waits."""
    before = len(c.manage("GET", "lake/write-off")["groups"])
    quiet = subprocess.DEVNULL
    process = subprocess.Popen(command(*words, "--url", c.url), stdout=quiet, stderr=quiet)
    assert until(lambda: len(c.manage("GET", "lake/write-off")["groups"]) > before, 60)
    time.sleep(8)
    assert process.poll() is None and c.manage("GET", "lake/write-off")["wait_seconds"] > 0
    return process


with regions(4, "--lease", "100s", "--lakes", 1) as c:
    names = list(dict.fromkeys(it["region"] for it in find(c, "edge")))
    voters = next(it for it in c.manage("GET", "status")["groups"] if not it["region"])["members"]
    with_voters = {it["region"] for it in find(c, *voters)}
    others = [it for it in names if it not in ("us-east", "ap-south")]
    second = min(others, key=lambda it: it in with_voters)
    create(c, "acme", "ap-south")
    time.sleep(3)
    for other in ["lake", "us-east", *others]:
        dev(c, "cut", "ap-south", other)
    declare_dead(c, "ap-south")
    words = ["cluster", "write-off", "--recover-to", "us-east"]
    begin(c, *words).kill()

    kill(find(c, second))
    declare_dead(c, second)
    waiting = begin(c, *words, "--switched-off")
    if CONTROL:
        assert waiting.wait(170) == 0
    else:
        waiting.kill()
        c.cli(*words, "--switched-off").check_returncode()
    assert write(c, "acme", "at the new home", patience=10)
    old_home = at(c, "ap-south")
    seen, is_acknowledged = notes(old_home, "acme"), write(old_home, "acme", "at the old home")
    kept = notes(c, "acme")

finish(
    seen is None and not is_acknowledged,
    f"the old home read {seen} and {'acknowledged' if is_acknowledged else 'refused'} a write; "
    f"the new home has {kept}",
)
