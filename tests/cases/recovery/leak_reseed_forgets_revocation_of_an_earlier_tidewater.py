"""A token that 0.2.0 revoked reads its database again, once the catalog and the store are put back."""

# A1, G1. security.md: "Every node's disk and the bucket keep a copy of all revocations, so putting back
# some of those disks or the bucket from a backup revives no token." The upgrade copies no revocation of
# 0.1.0 or 0.2.0 there, and a reseed doesn't take it from the home (control/src/reseed.rs,
# `relearn_databases`). The home still refuses the token, but the past at the present time has all its
# rows. The control revokes after the update.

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
    if not CONTROL:
        s.manage("POST", "tokens/revoke", {"db": "acme"})
    s.stop()
    s.binary = BINARY
    s.start()
    s.settle()
    if CONTROL:
        s.manage("POST", "tokens/revoke", {"db": "acme"})
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(3)

    s.destroy("lake", *catalog["members"])
    s.put_in_store(backup)
    for node in catalog["members"]:
        shutil.move(s.folder / f"{node}.copy", s.data(node))
    s.start()
    time.sleep(10)
    assert until(lambda: print(said := s.cli("lake", "reseed", "--yes")) or said[0] == 0, 120)
    s.settle()
    got: dict[str, object] = {}
    for path in ("acme", f"acme/at/{now()}"):
        try:
            got[path] = s.rows(path, IDS, token=token)
        except Failure as failure:
            got[path] = failure.code
    finish(set(map(str, got.values())) == {"UNAUTHORIZED"}, f"the revoked token got {got}")
