"""A database that is deleted while a reseed runs is never deleted, and its name is stuck for good."""

# R6, R1, N1, S4. It moved B -> A, both groups' disks were copied, and it moved back to B. Both are put
# back. During the reseed a user deletes it, which the catalog notes and goes on trying. The reseed points A's old copy
# at B, and ends the database in the lake, but leaves B's old pointer to A. So the delete goes round in a
# circle. In the control it has not been in B before.

import shutil
import signal
import time

from harness import Failure, finish, until
from operator_kit import CONTROL, JOBS, site

A, B = "ap-south", "eu-west"  # A's groups are reseeded first

with site({"us-east": 1, A: 3, B: 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    others = [f"other{n}" for n in range(16)]
    for n, name in enumerate(others):
        s.create(name, [A, B][n % 2])
    s.create("acme", A)
    former_homes = set()

    def move(region: str) -> int:
        s.manage("POST", "databases/acme/move", {"region": region})
        return int(s.manage("GET", "databases/acme")["group"])

    for _ in range(0 if CONTROL else 15):  # a move can't name its group
        former_homes.add(move(B))
        move(A)
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(2)
    edges = s.named(A, B)
    s.send(signal.SIGSTOP, *edges)
    time.sleep(0.3)
    for edge in edges:
        shutil.copytree(s.data(edge), f"{s.data(edge)}.old")
        (s.folder / f"{s.data(edge)}.old" / "origin").unlink(missing_ok=True)  # as a disk's image
    s.send(signal.SIGCONT, *edges)
    assert until(lambda: move(A) and (move(B) in former_homes or CONTROL), 60)
    for name in others:
        s.rows(name, "INSERT INTO jobs(id) VALUES (2)")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    s.lake("SELECT 1")
    time.sleep(2)
    s.destroy(*edges)
    for edge in edges:
        shutil.move(f"{s.data(edge)}.old", s.data(edge))
    s.start()
    assert s.wait_for_problem("put back"), s.problems()
    time.sleep(8)

    def stopped() -> int:
        return sum("put back" in problem for problem in s.problems())

    at_first, reseed = stopped(), s.launch("lake", "reseed", "--yes")
    assert until(lambda: stopped() < at_first, 60)
    print("delete:", s.cli("db", "delete", "acme", seconds=30)[1][:100])
    said = reseed.communicate()[0]
    print(
        "reseed:",
        reseed.returncode,
        [it[:20] + it[20:30] for it in said.splitlines() if "acme" in it],
    )
    print("again:", s.cli("lake", "reseed", "--yes"))

    failures = []

    def is_made_again() -> bool:
        for method, body in ("DELETE", None), ("PUT", {"region": A, "app": "field"}):
            try:
                s.call(method, "/v1/databases/acme", body)
            except Failure as failure:
                failures.append(f"{method}: {failure}")
            else:
                if method == "PUT":
                    return True
        return False

    holds = until(is_made_again, 45)
    finish(holds, f"expected the name to be free after the reseed: {failures[-2:]}, {s.problems()}")
