"""A write that two of the newest folders have is lost if they return slowly to copies that wait."""

# While the second edge is stopped, the third keeps asking the first for its vote. With --control
# the second starts again at once.

import shutil
import time

from harness import finish
from members_kit import lacking, open_with
from operator_kit import CONTROL, site

with site({"us-east": 3}) as s:
    names, edges = open_with(s, 4), s.named("edge")
    s.take_images("us-east")
    s.kill(edges[2])
    for name in names:
        s.rows(name, "INSERT INTO jobs(id) VALUES (2)")
    s.kill("edge", "lake")
    for edge in edges:
        shutil.move(s.data(edge), f"{s.data(edge)}.new")
        shutil.move(f"{s.data(edge)}.old", s.data(edge))
    s.start("edge")
    time.sleep(3)

    for edge, seconds_down in ((edges[0], 0), (edges[1], 0 if CONTROL else 7)):
        s.destroy(edge)
        time.sleep(seconds_down)
        shutil.move(f"{s.data(edge)}.new", s.data(edge))
        s.start("edge")
    time.sleep(2)
    s.start()
    s.cli("status", "--wait", 10)
    finish(not (wrong := lacking(s, names, 2, 1)), f"expected job 2 everywhere, got {wrong}")
