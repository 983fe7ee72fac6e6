"""A region takes over a minute to evacuate 5,000 small homes, or loses a row of them (M4)."""

import time

from harness import finish
from nodes import three_regions

with three_regions() as c:
    c.publish("field", 1, "CREATE TABLE jobs(body); INSERT INTO jobs VALUES (zeroblob(5000))")
    for part in range(10):
        new = [{"name": f"d{part}-{n}", "region": "eu-west", "app": "field"} for n in range(500)]
        c.manage("POST", "databases", {"databases": new})
    began = time.monotonic()
    c.cli("region", "evacuate", "eu-west").check_returncode()
    took = time.monotonic() - began
    rows = c.lake("field", "SELECT count(*) FROM jobs")
    left = c.manage("GET", "databases/d9-499")["region"] != "eu-west"
    finish(took < 60 and left and rows == [[5000]], f"it took {took:.0f} s, and kept {rows} rows")
