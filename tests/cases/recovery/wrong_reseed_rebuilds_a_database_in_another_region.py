"""A reseed joins two histories that number their groups differently, and swaps databases' regions."""

# R8. eu-west was added later, but a fresh start gives it the first ids. The reseed must refuse, and the way out that
# it names must leave each database in its region.

import subprocess
import time

from harness import finish, until
from operator_kit import JOBS, hosts, site

REGIONS = {"acme": "us-east", "bolt": "eu-west"}

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    line = [str(s.binary), "init", str(s.folder), "--data", "data", "--edge", f"eu-west={hosts(3)}"]
    subprocess.run(line, capture_output=True, check=True)
    s.read()
    s.start()
    for node in s.named("eu-west"):
        assert until(lambda node=node: s.cli("cluster", "add", node)[0] == 0, 60)
    s.create("bolt", "eu-west")
    s.lake("SELECT 1")
    time.sleep(3)
    backup = s.back_up()

    s.destroy()
    s.start()
    s.settle()
    for region in REGIONS.values():
        s.manage("PUT", f"databases/new-{region}", {"region": region})
    time.sleep(3)
    s.kill("lake")
    s.put_in_store(backup)
    s.start()
    assert s.wait_for_problem("has stopped")
    refusal = "in the store, and in"
    until(lambda: (it := s.cli("lake", "reseed", "--yes"))[0] == 0 or refusal in it[1], 60)
    if refusal in s.cli("lake", "reseed", "--yes")[1]:
        s.kill()
        s.destroy("edge")
        s.start()
        assert s.wait_for_problem("has stopped")
        assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
    got = {name: s.manage("GET", f"databases/{name}")["region"] for name in REGIONS}
    finish(got == REGIONS, f"expected {REGIONS}, got {got}")
