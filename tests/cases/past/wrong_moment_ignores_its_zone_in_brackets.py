"""A moment such as 2027-01-05T14:03[America/New_York] is read in this machine's zone instead."""

# H1. That is how Java, Temporal and jiff name a zone. A refusal is right too. The control names the
# zone after a space.

import os
import sys
import time
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

from harness import cluster, finish

os.environ["TZ"] = "UTC"
ZONE = "America/New_York"

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs AS SELECT 'Pump' AS title")
    time.sleep(1.1)
    local = datetime.now(UTC).astimezone(ZoneInfo(ZONE)).strftime("%Y-%m-%dT%H:%M:%S")
    moment = f"{local} {ZONE}" if "--control" in sys.argv else f"{local}[{ZONE}]"
    done = c.cli("sql", "acme", "SELECT title FROM jobs", "--at", moment)
    finish(
        "Pump" in done.stdout or "is not a moment" in done.stderr,
        f"expected Pump or a refusal of {moment}, got {' '.join(done.stderr.split())!r}",
    )
