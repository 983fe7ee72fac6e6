"""A write-off that waits for leases also deletes the databases of a region that was lost after its consent was given.

R14: a write-off deletes no database without consent. The operator gives up sa-east, which has only a scratch database, with
`--yes` or an answer at the terminal. The command then waits for the leases, an hour by default. Meanwhile us-west is lost, and its
edges are declared dead, which is the manual's first step towards recovering it. The waiting command deletes us-west's databases
too, with their names and tokens, and a later `--recover-to` is refused as too late.

Cause: `post_to_the_end` in crates/cli/src/cluster.rs repeats the call with `"yes": true` and names no groups, and
`close_lost_groups` in crates/control/src/write_off.rs takes whichever are lost by then. `--switched-off` is limited in this way.

With --control us-west is lost only after the first command has ended, and is recovered.

The cause that is given here is that of 0.5.0, and has been mended. See
journal/bugs/write-off-mishandles-a-second-lost-region.md.
"""

import subprocess
import time

from harness import Failure, command, finish, until
from leases_kit import CONTROL, create
from nodes import find, kill
from record_kit import regions

with regions("0", "--regions", 5, "--lease", "80s", "--edge-threads", 1) as c:

    def lose(region: str) -> None:
        kill(find(c, region))
        for edge in find(c, region):
            assert until(lambda: c.cli("cluster", "declare-dead", edge["name"]).returncode == 0, 60)

    create(c, "scratch", "sa-east")
    create(c, "acme", "us-west")
    time.sleep(4)
    lose("sa-east")
    line = command("cluster", "write-off", "--yes", "--url", c.url)
    first = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        assert until(lambda: c.manage("GET", "lake/write-off")["wait_seconds"] > 45, 30)
        time.sleep(5)
        if CONTROL:
            first.wait(200)
        lose("us-west")
        print(first.communicate(timeout=300)[0][-600:])
    finally:
        first.kill()
    second = c.cli("cluster", "write-off", "--recover-to", "us-east", "--switched-off")
    try:
        rows = c.rows("acme", "SELECT note FROM jobs")
    except Failure as failure:
        finish(False, f"acme gets {failure.code}, and --recover-to says: {second.stderr.strip()}")
    finish(rows == [["first"]], f"acme is recovered with {rows}")
