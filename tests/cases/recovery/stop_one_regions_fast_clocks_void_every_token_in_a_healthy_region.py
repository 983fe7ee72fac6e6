"""One region's clocks jump ahead, and a healthy region, which rightly doubts them, refuses its good tokens as expired.

A2: tokens that are not revoked go on working. In a cluster of two regions, one has most of the catalog's voters. `Clocks::median`
keeps that region's clocks from taking the other ahead, so the other's commits and 'now' stay right, and it stays ready. But
tokens now expire by `now_at_the_catalog`, which is the *undoubted* median (crates/net/src/clock.rs, given to the authority in
crates/tidewater/src/node.rs). So the healthy region answers a lasting UNAUTHORIZED to a token that has most of an hour left.
0.5.0 went on serving. With --control no clock jumps.

The cause that is given here has been mended. See journal/bugs/wrong-clock-misjudges-tokens.md.
"""

import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from pathlib import Path

from harness import Cluster, Failure, command, finish, running, until
from nodes import find, kill, through
from record_kit import clock_shim, set_clock

with tempfile.TemporaryDirectory() as scratch:
    folder, log = Path(scratch, "cluster"), Path(scratch, "log")
    with running(
        log,
        "dev",
        "--dir",
        folder,
        "--port",
        0,
        "--regions",
        2,
        "--latency",
        0,
        "--lakes",
        1,
        "--auth",
    ):
        assert until(lambda: "\nready" in "\n" + log.read_text(), 90)
        c = Cluster(folder)
        config = tomllib.loads((folder / "cluster.toml").read_text())
        nodes = config.get("nodes") or config["node"]
        [(fast, _), *_] = Counter(
            it["region"] for it in nodes if it["id"] in config["catalog"]
        ).most_common()
        healthy = next(it for it in find(c, "edge") if it["region"] != fast)
        c.manage("PUT", "databases/acme", {"region": healthy["region"]})
        there, environment, processes = through(c, healthy), clock_shim(folder), []
        try:
            for node in [it for it in find(c, "edge") if it["region"] == fast]:
                kill([node])
                words = command("node", "--config", folder / "cluster.toml", "--name", node["name"])
                processes.append(
                    subprocess.Popen(
                        words, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                    )
                )
                time.sleep(4)
            token = there.manage("POST", "tokens", {"db": "acme", "expires": "1h"})["token"]
            there.rows("acme", "CREATE TABLE jobs(title)", token)
            set_clock(folder, 0 if "--control" in sys.argv else 7200)
            time.sleep(5)
            [[when]] = there.rows(
                "acme", "INSERT INTO jobs VALUES ('by the admin') RETURNING datetime('now')"
            )
            try:
                there.rows("acme", "INSERT INTO jobs VALUES ('by the app')", token)
            except Failure as failure:
                finish(
                    False,
                    f"{healthy['name']} has a right clock and commits at {when}, but says {failure}",
                )
            finish(True, f"the token still works at {when}")
        finally:
            for process in processes:
                process.kill()
                process.wait()
