"""A reseed that is stopped between every two of its steps, and run again each time, ends like an unbroken one.

S4. First all edges are put back, and then the store. With --control no reseed is stopped.
"""

from harness import finish
from interrupted_kit import PLANT, contents, make, to_its_end
from operator_kit import CONTROL, JOBS, site
from operators_kit import copy_folders, put_bucket_back, put_folders_back, quiet

with site({"us-east": 3}) as s:
    s.environment = PLANT
    s.start()
    s.settle()
    s.publish(1, JOBS)
    for name in ("written", "deleted", "reused"):
        make(s, name, "us-east", 1)
    quiet(s)
    copy_folders(s, "edge", as_images=True)
    s.rows("written", "INSERT INTO jobs(id) VALUES (2)")
    for name in ("deleted", "reused"):
        s.manage("DELETE", f"databases/{name}")
    for name in ("reused", "new"):
        make(s, name, "us-east", 3)
    quiet(s)
    put_folders_back(s, "edge")
    s.start()
    assert s.wait_for_problem("has stopped", 90)
    stops = [to_its_end(s, "lake", "reseed", "--yes")]
    first = contents(s)

    backup = s.back_up()
    s.rows("written", "INSERT INTO jobs(id) VALUES (4)")
    s.manage("DELETE", "databases/reused")
    make(s, "reused", "us-east", 5)
    quiet(s)
    put_bucket_back(s, backup)
    stops.append(to_its_end(s, "lake", "reseed", "--yes"))
    second = contents(s)

    wanted = [
        {"homes": jobs, "lake": jobs}
        for jobs in (
            {"written": [1], "reused": [3], "new": [3]},
            {"written": [1, 4], "reused": [5], "new": [3]},
        )
    ]
    finish(
        [first, second] == wanted and (CONTROL or min(stops) >= 15),
        f"after {stops} stops, the reseeds left {first} and {second}",
    )
