"""A move that a crash had interrupted takes its database out of a jurisdiction that has been in force since.

J1, J2 and J3: a jurisdiction takes effect within seconds, and only "a database that had already moved out stays where it is".
Here `db move acme us-east` fails because eu-west crashes. The operator then declares the jurisdiction, and `status` shows it.
When eu-west is back, the driver starts the move again and acme leaves, with no word in `status`.

`Control::finish_moves` must not start a move again that a jurisdiction forbids by now.

With --control eu-west crashes with no move under way, and the same move is refused afterwards.
"""

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300)
    INSERT INTO jobs(note) SELECT hex(randomblob(25000)) FROM n"""

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:

    def size(region: str) -> int:
        edges = set(s.named(region)) & set(s.named("edge"))
        return sum(int(open(f"/proc/{s.processes[it].pid}/io").read().split()[3]) for it in edges)

    def is_in_force() -> bool:
        return any(it.get("jurisdiction") == "eu" for it in s.status().get("regions", []))

    s.edit("[edge]", "[edge]\nthreads = 1")
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    for _ in range(5):
        s.rows("acme", FILL)
    s.lake("SELECT 1")
    time.sleep(3)
    if not CONTROL:
        before, move = size("us-east"), s.launch("db", "move", "acme", "us-east")
        while size("us-east") < before + 3_000_000:
            assert move.poll() is None, move.communicate()
            time.sleep(0.002)
    s.kill("eu-west")
    if not CONTROL:
        move.kill()
    s.edit("keys =", 'jurisdictions = { eu = ["eu-west"] }\nkeys =')
    assert until(is_in_force, 40)
    time.sleep(75)  # us-east drops the part that it got after 60 s
    s.start()
    s.settle()
    if CONTROL:
        assert "must stay in jurisdiction" in s.cli("db", "move", "acme", "us-east")[1]
    first = s.manage("GET", "databases/acme")["region"]
    until(lambda: s.manage("GET", "databases/acme")["region"] != "eu-west", 40)
    home = s.manage("GET", "databases/acme")["region"]
    finish(
        home == "eu-west",
        f"over 75 s after eu-west was bound, acme is in {first}, then in {home}. Problems: {s.problems()}",
    )
