"""A reseed that dies once it has dropped the home's catalog loses the audit entries that only that had."""

# R8. The edges' folders are of one history, and the store is of a later one. The reseed's node is killed
# as soon as it has rebuilt the store's catalog. The control lets it finish.

import shutil
import time

from harness import finish, until
from operator_kit import CONTROL, site

with site({"us-east": 3}) as s:

    def run_afresh(*names: str) -> None:
        s.start()
        s.settle()
        for name in names:
            s.manage("PUT", f"databases/{name}", {"region": "us-east"})
            s.manage("DELETE", f"databases/{name}")
        time.sleep(3)

    run_afresh("earlier")
    s.stop()
    for edge in s.named("edge"):
        # As if 10,000 later entries had pushed this one out of what each node keeps.
        (s.data(edge) / "audit-2").unlink(missing_ok=True)
        shutil.move(s.data(edge), s.folder / f"{edge}.image")
    s.destroy()

    later = [f"later-{n}" for n in range(8)]
    run_afresh(*later)
    s.destroy("edge")
    for edge in s.named("edge"):
        shutil.move(s.folder / f"{edge}.image", s.data(edge))
    s.start()
    assert s.wait_for_problem("has stopped")

    if not CONTROL:
        reseed, (lake,) = s.launch("lake", "reseed", "--yes"), s.named("lake")
        while "recovered_databases_total 1" not in str(s.call("GET", "/metrics", door=lake)):
            assert reseed.poll() is None, reseed.communicate()
        s.kill("lake")
        reseed.kill()
        reseed.communicate()
        s.start()
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60), s.cli("lake", "reseed")
    s.settle()
    got = sorted(it["db"] for it in s.manage("GET", "audit?action=delete")["entries"])
    left = list((s.data("store-1") / "objects").glob("unmerged*"))
    finish(got == ["earlier", *later] and not left, f"the trail has {got}, and {left} is left")
