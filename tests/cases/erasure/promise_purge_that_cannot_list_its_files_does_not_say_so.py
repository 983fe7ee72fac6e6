"""An edge's purge can't list a folder, and the erasure says only that files are being rewritten.

docs/erasing.md: `db show` says what an erasure waits for.
"""

import shutil

from erasure_kit import JOBS, completes, erase, erasure, quickly
from harness import cluster, finish, until
from nodes import find

with cluster(*quickly(), "--lakes", 1, "--edge-threads", 1) as c:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    number = c.manage("GET", "databases/acme")["group"]
    group = c.folder / find(c, "edge")[0]["dir"] / f"groups/{number}"
    group.mkdir(parents=True, exist_ok=True)
    scratch = group / "scratch"
    shutil.rmtree(scratch, ignore_errors=True)
    scratch.touch()
    erase(c, "acme")
    words = f"has failed to look at the files of group {group.name}"
    if not until(lambda: words in str(erasure(c, "acme")["waits_for"]), 90):
        finish(False, f"expected the failure in {erasure(c, 'acme')}")
    scratch.unlink()
    scratch.mkdir(exist_ok=True)
    finish(completes(c, "acme", 90), f"once the folder is back: {erasure(c, 'acme')}")
