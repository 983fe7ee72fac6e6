"""The audit trail loses entries that running nodes have, if the catalog's copy was made in the middle of a call."""

# U1. security.md: "If the catalog is put back from a copy, each node gives it its last 10,000 entries
# again." A node does that only if the catalog lacks the id of its last entry (gateway/src/audit/mod.rs,
# `hand_over`). A change has two entries with one id, so if its outcome is a node's last and the copy
# has its start, the node gives nothing back. In the control the call ends before the copy is made.

import shutil
import signal
import threading
import time

from harness import finish, now, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.create("other")
    s.lake("SELECT 1")
    time.sleep(5)
    s.settle()
    (catalog,) = [group["members"] for group in s.status()["groups"] if group["id"] == 1]
    door = "eu-west-3"

    def listed() -> list[tuple[str, str, str]]:
        reply = s.manage("GET", "audit")
        assert not reply["unheard"]
        return [(it["action"], it["db"], it["outcome"]) for it in reply["entries"]]

    # eu-west-1 is a member of the catalog, and restarts. This makes eu-west-2 keep the door's copies.
    s.send(signal.SIGSTOP, "eu-west-1")
    s.rows(f"other/at/{now()}", "SELECT 1", door=door)
    s.send(signal.SIGCONT, "eu-west-1")
    time.sleep(5)
    call = threading.Thread(
        target=s.call, args=["POST", "/v1/tokens/revoke", {"db": "other"}, door]
    )
    call.start()
    time.sleep(4 if CONTROL else 1)
    s.send(signal.SIGSTOP, *catalog)
    backup = s.back_up()
    for node in catalog:
        shutil.copytree(s.data(node), s.folder / f"{node}.copy")
    s.send(signal.SIGCONT, *catalog)
    s.call("POST", "/v1/tokens", {"db": "acme", "history": True}, door)
    print("the call is still running:", call.is_alive())
    call.join()
    time.sleep(1)
    before = listed()

    s.destroy("lake", *catalog)
    s.put_in_store(backup)
    for node in catalog:
        shutil.move(s.folder / f"{node}.copy", s.data(node))
    s.start()
    time.sleep(10)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
    s.settle()
    time.sleep(5)
    after = listed()
    lost = [it for it in before if it not in after]
    finish(
        not lost, f"expected running nodes to give their entries back, and these are lost: {lost}"
    )
