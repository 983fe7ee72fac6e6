"""Installs clients/python as a user gets it: packed, and outside the checkout."""

import atexit
import contextlib
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from flit_core import buildapi  # type: ignore[import-untyped]

folder = tempfile.mkdtemp(prefix="packed-")
atexit.register(shutil.rmtree, folder)
with contextlib.chdir(Path(__file__).parents[3] / "clients/python"):
    archive = buildapi.build_sdist(folder)
options = ["--quiet", "--no-index", "--no-build-isolation", "--no-cache-dir", "--target", "site"]
subprocess.run([sys.executable, "-m", "pip", "install", *options, archive], cwd=folder, check=True)
sys.path.insert(0, f"{folder}/site")
