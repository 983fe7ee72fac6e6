# An edge whose disk was slow to read went on leading

**Found** by a tester of 0.5.0, a model. With half a second for each read, every request for a cold row took that long, though two sound peers had the same rows. `status` named neither that nor a disk that kept failing to read.

**Cause.** Disks were compared only once a call had hung for 3 s.

**Fix.** Each edge reads one block of a nameless file twice a second, past the kernel's cache, and tells its peers the third quickest of its last ten times. It leads nothing while that is at least 40 ms,
and ten times that of all the other voters of some group. It is trusted again 30 s after the last slow reading, and a relapse doubles that. A spare replaces it if the fault lasts.
The probe's errors count as the disk's, so `status` goes on naming a disk that fails to read after its edge has stopped leading.

**Dropped.**

- Comparing syncs. Followers commit without a member that is slow to sync, so that would depose leaders for nothing.
- Timing the reads of clients' requests. Followers make none, so on disks that are all slow each leader in turn would look like the slow one. An edge that had stood aside would also have no way to show that it had recovered.

**Costs.** Two reads of 4 KiB a second. A disk that is slow only in some places goes unnoticed. So does one that serves over 500 reads a second within 200 ms each, since that is a queue, which would follow the groups.
It needs cluster version 5.

**Tests.** `members/promise_edge_with_a_slow_disk_goes_on_leading`, `only_a_disk_that_alone_is_slow_to_read_loses_its_groups`, `a_disk_whose_queue_explains_its_reads_keeps_its_groups`,
`a_disk_that_keeps_failing_to_read_is_reported` and `members/promise_status_is_silent_about_a_disk_that_keeps_failing_to_read`.
