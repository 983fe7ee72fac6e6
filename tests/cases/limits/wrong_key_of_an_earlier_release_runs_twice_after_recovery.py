"""After a recovery, a repeat runs again if 0.3.0 or earlier took the first request."""

# Those releases gave the lake no keys. A planted bug stands in for them, so it needs a debug build.

import os
import runpy
from pathlib import Path

os.environ["TIDEWATER_PLANT"] = "keep-no-keys"
runpy.run_path(str(Path(__file__).parents[1] / "recovery/wrong_key_runs_twice_after_recovery.py"))
