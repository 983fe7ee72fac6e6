"""Once a region that founded the catalog is gone, the manual's restore from a backup never starts."""

# R8 and M2. recovery.md says to take edges that are gone for good "out of the configuration first".
# The file's `catalog = [1, 4, 7, 2, 5]` then still names one of them. The control replaces that id.

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.must("region", "evacuate", "ap-south")
    assert s.lake("SELECT id FROM jobs") == [[1]]
    time.sleep(3)
    backup = s.back_up()

    s.destroy()
    s.put_in_store(backup)
    head, *nodes = s.file.read_text().split("[[node]]")
    s.file.write_text("[[node]]".join([head, *(n for n in nodes if '"ap-south"' not in n)]))
    s.read()
    if CONTROL:
        s.edit("catalog = [1, 4, 7, 2, 5]", "catalog = [1, 4, 3, 2, 5]")
    s.start()
    s.wait_for_problem("the catalog has stopped", 20)
    if s.cli("lake", "reseed", "--yes")[0]:
        s.cli("cluster", "declare-dead", "ap-south-1")
        s.cli("cluster", "vouch")
    said = s.cli("lake", "reseed", "--yes")[1]
    finish(
        until(lambda: s.ids("acme", 1) == [1], 5),
        f"expected acme's rows [1] from the backup, got {s.ids('acme', 1)!r}; "
        f"the reseed said {said.splitlines()[-1]!r}; status says {s.problems()[1:2]}",
    )
