"""Audit entries that running nodes have are lost, if the catalog's copy was made during a call."""

# U1. A call's start and its outcome share an id. Here the copy has the start, and the outcome is the
# last entry of both lake nodes, which keep running. The store is paused, so the fork waits and
# is refused, and the lake's copy of the catalog lacks the entries too.

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import finish, now, until
from nodes import back_up, find, kill, put_back, send_signal
from ops_kit import JOBS, at, create, post, regions, run, settle, start_together

with regions(1, "--auth") as c, ThreadPoolExecutor() as pool:
    c.publish("field", 1, JOBS)
    create(c, "acme", "us-east")
    settle(c)
    edges, door = find(c, "edge"), at(c, "lake")

    def listed(action: str) -> list[str]:
        entries = door.manage("GET", f"audit?action={action}")["entries"]
        return [it["details"].get("id") for it in entries]

    send_signal(find(c, "store"), signal.SIGSTOP)
    copy = {"name": "copy", "region": "us-east", "at": now()}
    fork = pool.submit(post, door, "history/acme/fork", copy)
    until(lambda: bool(listed("fork")) or fork.done(), 30)
    back_up(edges)
    made = door.manage("POST", "tokens", {"admin": True, "expires": "never"})
    print("the fork still waits:", not fork.done())
    print(fork.result())
    assert listed("token") == [made["id"]]

    kill(edges)
    put_back(edges)
    time.sleep(15)  # until the lake nodes have dropped the shipments that they hold
    kill(find(c, "store"))
    start_together(c, find(c, "store"))
    start_together(c, edges)
    time.sleep(5)
    until(lambda: run(c, "lake", "reseed", "--yes")[0] == 0, 60)
    got = listed("token")
    finish(got == [made["id"]], f"expected the making of the admin token to be listed, got {got}")
