"""The newest folders, returned one at a time while the lake is down, lose their last writes."""

# The old copies wait for a witness and have not stopped. A member that has restarted knows of no
# commit since its checkpoint, so it takes its later entries for a deposed leader's and drops them.
# With --control the newest folders all return together.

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

    for turn in [edges] if CONTROL else [[edge] for edge in edges]:
        s.destroy(*turn)
        for edge in turn:
            shutil.move(f"{s.data(edge)}.new", s.data(edge))
        s.start("edge")
        time.sleep(3)
    s.start()
    s.cli("status", "--wait", 10)
    finish(not (wrong := lacking(s, names, 2, 1)), f"expected job 2 everywhere, got {wrong}")
