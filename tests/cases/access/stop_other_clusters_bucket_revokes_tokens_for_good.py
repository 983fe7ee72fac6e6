"""A lake node that starts once on another cluster's bucket takes its revocations, and leaves its own there."""

# R9, A2. recovery.md: "The store holds another cluster's lake: the lake neither reads nor changes it."
# tidewater/src/node.rs calls `revoked_in_store::take_in` before any check of the cluster's id, and
# `keep_up` puts without one. A database's revocation names only its id, and 0.2.0 counted
# those from 2 in every cluster. So strangers' tokens are void on every node, and can't be brought back.
# In the control neither cluster has revoked anything.

import shutil
import time

from harness import BINARY, Failure, finish
from operator_kit import CONTROL, JOBS, Site, release, site


def fill(s: Site, names: list[str]) -> dict[str, str]:
    s.start()
    s.settle()
    time.sleep(2)
    s.publish(1, JOBS)
    print({name: s.create(name)["id"] for name in names})
    s.stop()
    s.binary = BINARY
    s.start()
    s.settle()
    s.lake("SELECT 1")
    return {name: s.manage("POST", "tokens", {"db": name})["token"] for name in names}


def refused(s: Site, tokens: dict[str, str]) -> dict[str, str]:
    errors = {}
    for name, token in tokens.items():
        try:
            s.rows(name, "SELECT 1", door="us-east-1", token=token)
        except Failure as failure:
            errors[name] = str(failure)[:36]
    return errors


OLD = release("0.2.0")

with site({"us-east": 3}, binary=OLD) as prod, site({"us-east": 3}, binary=OLD) as staging:
    ours, theirs = fill(prod, ["acme", "left"]), fill(staging, ["trial", "demo"])
    if not CONTROL:
        staging.manage("POST", "tokens/revoke", {"db": "trial"})
        prod.manage("POST", "tokens/revoke", {"db": "left"})
    del ours["left"], theirs["trial"]
    time.sleep(2)
    assert not refused(prod, ours) and not refused(staging, theirs)

    # The embedded store has one bucket, so its folder stands in for a wrong `[store]`.
    def swap() -> None:
        a, b = (s.data("store-1") / "objects" for s in (prod, staging))
        for s in (prod, staging):
            s.stop("lake")
            s.stop("store")
        shutil.move(a, prod.folder / "aside")
        shutil.move(b, a)
        shutil.move(prod.folder / "aside", b)

    swap()
    prod.start()
    time.sleep(6)
    print("meanwhile:", [problem[:120] for problem in prod.problems()])
    swap()
    for s in (prod, staging):
        s.start()
    for s in (prod, staging):
        s.settle()
    time.sleep(3)
    got = refused(prod, ours) | refused(staging, theirs)
    finish(not got, f"expected tokens that nobody revoked to work, got {got}")
