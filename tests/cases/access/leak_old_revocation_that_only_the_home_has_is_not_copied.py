"""A token that 0.2.0 revoked reads its database again, if the catalog was put back before the update."""

# A1, G1. a5f05cfc copies old revocations from the catalog alone, once, as a lake node starts. One that
# only the home still has stays there, since a reseed doesn't take it (control/src/reseed.rs,
# `relearn_databases`). So the past at the present time gives the token all rows. In the control the new
# release runs once before the disaster.

import shutil
import signal
import time

from harness import BINARY, Failure, finish, now, until
from operator_kit import CONTROL, IDS, JOBS, release, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}, binary=release("0.2.0")) as s:
    s.start()
    s.settle()
    time.sleep(2)
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(3)
    (catalog,) = [group for group in s.status()["groups"] if group["id"] == 1]
    s.send(signal.SIGSTOP, *catalog["members"])
    time.sleep(0.2)
    for node in catalog["members"]:
        shutil.copytree(s.data(node), s.folder / f"{node}.copy")
    backup = s.back_up()
    s.send(signal.SIGCONT, *catalog["members"])
    time.sleep(3)
    token = s.manage("POST", "tokens", {"db": "acme"})["token"]
    s.manage("POST", "tokens/revoke", {"db": "acme"})
    if CONTROL:
        s.stop()
        s.binary = BINARY
        s.start()
        s.settle()
    s.lake("SELECT 1")
    time.sleep(3)

    s.stop()
    s.binary = BINARY
    s.destroy("lake", *catalog["members"])
    s.put_in_store(backup)
    for node in catalog["members"]:
        shutil.move(s.folder / f"{node}.copy", s.data(node))
    s.start()
    time.sleep(10)
    assert until(lambda: print(said := s.cli("lake", "reseed", "--yes")) or said[0] == 0, 120)
    s.settle()
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    got: dict[str, object] = {}
    for path in ("acme", f"acme/at/{now()}"):
        try:
            got[path] = s.rows(path, IDS, token=token)
        except Failure as failure:
            got[path] = failure.code
    finish(set(map(str, got.values())) == {"UNAUTHORIZED"}, f"the revoked token got {got}")
