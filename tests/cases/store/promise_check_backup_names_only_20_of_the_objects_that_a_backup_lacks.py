"""`check-backup` names only 20 of the objects that are missing or damaged, and has no way to list the rest.

R16 and docs/recovery.md: it names each of them. Mending a backup takes one run for every 20, each of which reads the whole bucket.

With --control only five are missing.
"""

import re

from backups_kit import backed_up, check, keys, s3
from harness import finish
from operator_kit import CONTROL

with backed_up() as (s, store, scratch):
    for key in [it for it in keys(store, "backup") if it.endswith(".parquet")]:
        s3(store, "DELETE", f"/backup/{key}")
        if CONTROL and "lacks: 5" in check(s.file)[1]:
            break
    said = check(s.file)[1]
    lacking, named = int(re.search(r"lacks: (\d+)", said)[1]), said.count(".parquet")
    assert CONTROL or lacking > 20, said
    finish(named == lacking, f"the backup lacks {lacking} objects, and {named} are named")
