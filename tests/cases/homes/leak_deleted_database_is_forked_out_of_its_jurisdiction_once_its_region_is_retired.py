"""Once a jurisdiction's region is evacuated and its machines are unlisted, its deleted databases can be forked to any region.

J1 and J2: a fork out of a jurisdiction gets CONFLICT. The jurisdiction is still in the file, with its other region. A file
may not name a region that has no edges, so whoever removes the destroyed machines must take their region out of it too.

The catalog must keep an emptied region in its jurisdiction, as it is its deleted databases' last home.

With --control the file is left as it was.
"""

import re
import time

from harness import finish, now
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-north": 3, "eu-west": 3}) as s:
    s.edit("keys =", 'jurisdictions = { eu = ["eu-west", "eu-north"] }\nkeys =')
    s.edit("[edge]", "[edge]\nthreads = 1")
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'personal')")
    then = now()
    s.lake("SELECT 1")
    s.must("db", "delete", "acme")
    fork = ["db", "create", "acme-again", "--region", "us-east", "--from", f"acme@{then}"]
    assert "must stay in jurisdiction" in s.cli(*fork)[1]

    s.must("region", "evacuate", "eu-west")
    s.destroy("eu-west")
    if not CONTROL:
        tables = re.split(r"(?m)^(?=\[)", s.file.read_text())
        text = "".join(it for it in tables if 'region = "eu-west"' not in it)
        s.file.write_text(text.replace('["eu-west", "eu-north"]', '["eu-north"]'))
    time.sleep(15)
    code, said = s.cli(*fork)
    if code:
        finish("jurisdiction" in said, f"the fork was refused: {said}")
    region = s.manage("GET", "databases/acme-again")["region"]
    finish(False, f"the fork is in {region}, with {s.rows('acme-again', 'SELECT note FROM jobs')}")
