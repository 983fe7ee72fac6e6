# Two drains that were sent together were both accepted, and never ended

**Found by** the tester of the operator's tools.

**How it showed.** `stop_two_drains_at_once_are_accepted_and_never_end`.

**Cause.** Each checked a layout that it had read earlier.

**Fix.** The write of a drain or an evacuation holds only if no node or region has been let go since its check, which
is otherwise made again. `status` names a draining edge that still has seats.

**Data that it reached.** `cluster add` takes one of the two back.

**Cost.** None.

**Test.** The case.
