"""Resharding under writes and kills loses or doubles a change, or alters a snapshot's answer."""

# P2 and P5. The lake is resharded twice, its nodes are killed after each, and then the store is put
# back from before the first, which leaves the edges with more queues than the lake has shards.

from harness import finish, until
from operator_kit import JOBS, site

NAMES = [f"workspace-{n}" for n in range(24)]
UNORDERED = "SELECT _db, id FROM jobs"

with site({"us-east": 3}) as s:

    def write(number: int) -> None:
        for name in NAMES:
            s.rows(name, f"INSERT INTO jobs(id) VALUES ({number})", door=s.named("edge")[0])

    def expect(count: int) -> None:
        got = sorted(s.lake(UNORDERED))
        assert got == sorted([name, n] for name in NAMES for n in range(count)), got

    s.start()
    s.settle()
    s.publish(1, JOBS)
    for each in NAMES:
        s.create(each)
    write(0)
    expect(1)
    snapshot = s.manage("POST", "lake/compact", {})["snapshot"]
    first, backup = s.lake(UNORDERED, snapshot), s.back_up()

    code, said = s.cli("lake", "reshard", 12)
    assert code and "doubled" in said, said
    for step, shards in ((1, 16), (3, 64)):
        write(step)
        assert f"{shards} shards" in s.must("lake", "reshard", shards)
        s.kill("lake")
        write(step + 1)
        s.start()
        s.settle()
        expect(step + 2)
        assert s.manage("POST", "lake/compact", {})["shards"] == shards
        assert s.lake(UNORDERED, snapshot) == first, "a snapshot's rows changed, or their order"

    s.stop("lake")
    s.put_in_store(backup)
    s.start()
    s.wait_for_problem("the lake has stopped", 20)
    s.must("lake", "reseed", "--yes")
    write(5)
    assert until(lambda: not s.problems(), 30), s.problems()
    expect(6)
    shards = s.manage("GET", "lake")["shards"]
    finish(shards == 8, f"every change arrived once, and the lake has {shards} shards")
