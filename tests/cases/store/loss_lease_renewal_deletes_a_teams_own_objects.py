"""A cluster deletes a team's own objects under `leases/N/` in its bucket, whatever their names.

The bucket has a team's documents, such as `leases/1/contract.pdf`, and a cluster is started on it with
no prefix. Within seconds, and with no fault, all those under `leases/` and an edge's id are gone.

Promise: H9, "Tidewater deletes only its own objects in a bucket". docs/operations.md: "With or without
a prefix, Tidewater deletes only objects that are named as it names its own."

Cause: `Lake::lease_for` in crates/lake/src/leases.rs lists `leases/EDGE`, and deletes every object whose
name doesn't begin with the present lease's length, as a note of another length. It doesn't check that
the name is a note's, as the sweeps of `shards/` and `iceberg/` do.

With --control, the cluster has the prefix `tw`.
"""

import sys

from disks_kit import S3
from harness import cluster, finish, until

THEIRS = {"leases/1/contract.pdf", "leases/2/2026/rent.csv", "leases/summary.xlsx"}

store = S3()
store.objects.update(dict.fromkeys(THEIRS, b"the team's own"))
with cluster(*store.flags("s3://lake/tw" if "--control" in sys.argv else "s3://lake")):
    until(lambda: any(key not in store.objects for key in THEIRS), 70)  # a renewal takes at most 60
    gone = sorted(key for key in THEIRS if key not in store.objects)

finish(not gone, f"of the team's {len(THEIRS)} objects, these were deleted: {gone}")
