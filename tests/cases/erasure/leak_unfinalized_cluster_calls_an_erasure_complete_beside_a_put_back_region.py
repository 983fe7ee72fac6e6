"""Until an update from 0.4.0 is finalized, an erasure stays complete though a put-back region has its bytes again.

ER3. Edges say which batch their disks were rid of only from cluster version 3 on. A debug build stands in for one
of version 2. With --control, the cluster has the newest version.
"""

from erasure_kit import SECRET
from harness import finish
from operator_kit import CONTROL, JOBS, site
from operators_kit import copy_folders, erasure_becomes, files_with, put_folders_back, quiet

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.edit("[lake]", "[lake]\nerase_seconds = 10")
    s.environment = {} if CONTROL else {"TIDEWATER_SPEAKS": "1-2"}
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", f"INSERT INTO jobs VALUES (1, '{SECRET}')")
    quiet(s)
    copy_folders(s, "us-east")
    s.must("db", "erase", "acme", "--yes")
    assert erasure_becomes(s, "acme", complete=True)
    put_folders_back(s, "us-east")
    s.start()
    is_open = erasure_becomes(s, "acme", complete=False, seconds=30)
    left = files_with(s, SECRET)
    finish(is_open or not left, f"complete: {not is_open}, and these have its rows: {left}")
