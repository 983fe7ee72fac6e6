"""An edge is put back from when it was drained, before a rebuild, and never rejoins its groups."""

# R5, R1. Its folder says at which index it left each group, and the rebuilt log is shorter.
# The control has no rebuild.

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

NAMES = [f"db-{n}" for n in range(12)]
ONE = "us-east-2"

with site({"us-east": 4, "eu-west": 1, "ap-south": 1}) as s:

    def fill(name: str) -> None:
        for n in range(150):
            s.rows(name, f"INSERT INTO jobs(id) VALUES ({n})")

    s.start()
    s.settle()
    s.publish(1, JOBS)
    for name in NAMES:
        s.create(name)
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(fill, NAMES))
    s.must("cluster", "drain", ONE)
    time.sleep(2)
    s.stop(ONE)
    shutil.copytree(s.data(ONE), s.folder / "image")
    s.start()
    time.sleep(2)
    s.must("cluster", "add", ONE)
    s.must("cluster", "drain", "us-east-4")
    s.settle()
    s.lake("SELECT 1")
    time.sleep(2)

    if not CONTROL:
        s.destroy("us-east")
        s.start()
        time.sleep(6)
        assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
        s.settle()

    s.destroy(ONE)
    shutil.move(s.folder / "image", s.data(ONE))
    s.start()
    time.sleep(3)
    is_whole = s.cli("status", "--wait", 30)[0] == 0
    problems = s.problems()
    s.kill("us-east-3")
    with ThreadPoolExecutor(12) as pool:
        down = [got for got in pool.map(lambda name: s.ids(name, 8), NAMES) if isinstance(got, str)]
    finish(
        is_whole and not down,
        f"expected a whole cluster that outlives one crash, got {len(problems)} problems "
        f"{problems[:2]} and {len(down)} of 12 databases down {down[:1]}",
    )
