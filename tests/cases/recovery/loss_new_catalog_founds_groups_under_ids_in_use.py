"""A reseed of an emptied catalog and store founds second groups under ids that are in use."""

# R6, R1, P1. recovery.md mends each of the two with a reseed. The reseed founds an empty catalog and
# resumes the empty lake, which then vouches for that catalog (`is_checked`, control/src/driver.rs). So
# the driver founds groups 2, 3, ... before the reseed has told it of those that exist. In a cluster that
# has grown or been upgraded, those ids are other regions'. In the control all regions were there from
# the start, so the ids happen to be the same.

import time

from harness import Failure, finish, now, until
from operator_kit import CONTROL, JOBS, hosts, site

with site({"us-east": 3, "eu-west": 3, "us-west": 1} | ({"ap-south": 3} if CONTROL else {})) as s:
    s.start()
    s.settle()
    if not CONTROL:
        s.init("--edge", f"ap-south={hosts(3)}")
        time.sleep(2)
        s.start()
        for node in s.named("ap-south"):
            assert until(lambda node=node: s.cli("cluster", "add", node)[0] == 0, 60)
    s.publish(1, JOBS)
    names = [f"{region}-{n}" for region in ("us-east", "eu-west", "ap-south") for n in range(3)]
    for name in names:
        s.create(name, name[:-2])
        s.rows(name, "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(8)
    s.settle()

    (catalog,) = [group for group in s.status()["groups"] if group["id"] == 1]
    s.destroy("lake", "store", *catalog["members"])
    s.start()
    time.sleep(10)
    for _ in range(3):
        code, said = s.cli("lake", "reseed", "--yes")
        print("reseed:", code, said.splitlines()[-1], flush=True)
        if s.cli("status", "--wait", 10)[0] == 0:
            break
    for name in s.nodes:
        lines = s.log(name).splitlines()
        for at in [at for at, line in enumerate(lines) if "panicked" in line][:1]:
            print(name, *lines[at : at + 2])
    print("ended by themselves:", [name for name in s.nodes if not s.is_running(name)])
    print("problems:", [problem[:100] for problem in s.problems()[:6]])
    try:
        listed = [db["name"] for db in s.call("GET", "/v1/databases")["databases"]]
    except Failure as failure:
        listed = [str(failure)]
    homes = {name: got for name in names if (got := s.ids(name, 0)) != [1]}
    past = s.ids(f"{names[0]}/at/{now()}", 0)
    finish(
        not homes and past == [1],
        f"expected every database whole; listed: {listed}; the lake has {past}; not served: {homes}",
    )
