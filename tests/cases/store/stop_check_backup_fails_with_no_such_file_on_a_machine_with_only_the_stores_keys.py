"""`check-backup` fails with "No such file or directory" on a machine that has `cluster.toml` and the store's keys.

docs/recovery.md: "check the backup, on any machine that has the store's keys". E2: an error gives a true cause. The command needs
the cluster's `keys/ca.pem` even for a store on plain HTTP. The error names no file, and reads as if the bucket were missing.

With --control that machine also has the file.
"""

import shutil
from pathlib import Path

from backups_kit import backed_up, check
from harness import finish
from operator_kit import CONTROL

with backed_up() as (s, store, scratch):
    other = Path(scratch, "another-machine")
    other.mkdir()
    shutil.copy(s.file, other)
    if CONTROL:
        (other / "keys").mkdir()
        shutil.copy(s.folder / "keys" / "ca.pem", other / "keys")
    code, said = check(other / "cluster.toml")
    finish(code == 0, said)
