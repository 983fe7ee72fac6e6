"""Two of the newest folders, returned beside an old copy that waits, lose their last writes."""

# The old copy has committed its own first entry, and keeps asking the two for their votes. They are
# a majority, so it must give way to them. With --control all three of the newest folders return.

import shutil
import time

from harness import finish
from members_kit import lacking, open_with
from operator_kit import CONTROL, site

with site({"us-east": 3}) as s:
    names, edges = open_with(s, 4), s.named("edge")
    s.take_images("us-east")
    for name in names:
        s.rows(name, "INSERT INTO jobs(id) VALUES (2)")
    s.lake("SELECT 1")
    s.kill("edge", "lake")
    for edge in edges:
        shutil.move(s.data(edge), f"{s.data(edge)}.new")
        shutil.move(f"{s.data(edge)}.old", s.data(edge))
    s.start("edge")
    time.sleep(4)

    turn = edges if CONTROL else edges[:2]
    s.destroy(*turn)
    for edge in turn:
        shutil.move(f"{s.data(edge)}.new", s.data(edge))
    s.start("edge")
    time.sleep(7)
    s.start()
    s.cli("status", "--wait", 10)
    finish(not (wrong := lacking(s, names, 2, 1)), f"expected job 2 everywhere, got {wrong}")
