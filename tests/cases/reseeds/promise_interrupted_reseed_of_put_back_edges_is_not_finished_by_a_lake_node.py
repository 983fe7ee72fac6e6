"""A reseed of edges that were put back is interrupted early, and no lake node finishes it, so every group stays stopped.

docs/recovery.md: "If groups are still stopped after a minute or two, a lake node finishes the reseed itself, unless that
needs your consent." This one needs none, as running it again without --yes shows. The lake node is killed and restarted
just after the reseed has begun, and the groups still say "has stopped" 150 s later.

Cause: `finish_abandoned_reseed` in crates/history/src/reseed/plan.rs goes on only if a group's rift is `Reseeding`, and
otherwise deletes the pulse. A group that was stopped because the lake is ahead, and whose turn had not come, has another
rift. So has a later batch of 32. Emptied edges stay without leaders likewise. With --control nothing is interrupted.

The cause that is given here has been mended. See journal/bugs/repeated-reseed-skips-steps.md.
"""

import subprocess
import sys
import time
from pathlib import Path

from harness import Failure, cluster, command, finish, until
from nodes import back_up, find, kill, put_back, start

NAMES = [f"w{n}" for n in range(12)]

with cluster("--lakes", 1) as c:

    def write() -> None:
        for name in NAMES:
            c.rows(name, "INSERT INTO t VALUES (1)")
        c.lake("field", "SELECT count(*) FROM t")
        time.sleep(2)

    def refusal() -> str | None:
        try:
            for name in NAMES:
                c.rows(name, "SELECT count(*) FROM t", patience=0)
        except Failure as failure:
            return str(failure)[:90]
        return None

    c.publish("field", 1, "CREATE TABLE t(n)")
    for name in NAMES:
        c.create(name, "field")
    write()
    back_up(find(c, "edge"))
    write()
    stopped = find(c, "edge", "lake")
    kill(stopped)
    put_back(find(c, "edge"))
    start(c, stopped)
    assert until(lambda: "has stopped" in (refusal() or ""), 60)
    time.sleep(3)
    objects, lakes = Path(find(c, "store")[0]["dir"], "objects"), find(c, "lake")
    reseed = subprocess.Popen(
        command("lake", "reseed", "--yes", "--url", c.url),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    if "--control" not in sys.argv:
        while reseed.poll() is None and not (objects / "reseeding%2Fpulse").exists():
            time.sleep(0.002)
        kill(lakes)
        start(c, lakes)
    reseed.wait()
    if until(lambda: not refusal(), 150):
        finish(True, "the groups serve again")
    left, why = [it.name for it in objects.glob("reseeding*")], refusal()
    again = c.cli("lake", "reseed").returncode
    finish(
        False,
        f"after 150 s: {why}; the plan has {left}; a reseed without --yes then exits with {again}",
    )
