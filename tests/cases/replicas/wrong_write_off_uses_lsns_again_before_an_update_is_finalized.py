"""Below cluster version 3, a database that a write-off resumes uses its LSNs again, so a listener misses writes.

It runs the case for such listeners on a cluster of version 2, which takes a build with debug assertions.
"""

import os
import runpy
from pathlib import Path

CASE = "wrong_listener_misses_writes_of_a_database_that_a_write_off_resumed.py"

os.environ["TIDEWATER_SPEAKS"] = "1-2"
runpy.run_path(str(Path(__file__).with_name(CASE)), run_name="__main__")
