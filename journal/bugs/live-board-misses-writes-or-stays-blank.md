# The manual's live board missed writes, stayed blank or merged keys

- **Found by:** independent testers, which were models.
- **Cause:** A failure that may pass has status 200, so the page read its rows while it had no cursor. The example kept a failed read for
  good, and took keys as doubles.
- **Fix:** Such a failure has the id `none`. A browser sends that back, and is refused once the stream can begin, so pages that copied the
  earlier example reload too. The example repeats a failed read, and keeps integers past 2^53 exact.
- **Cost:** A page that opens in an outage loads twice.
- **Tests:** The three cases of `live_board` in `streams/` that need no balancer, and `a_browser_that_was_told_of_a_start_which_failed_must_reload`.

## Other leads

- A resumed stream opened with a block that had no id. No browser was seen to lose its cursor by that, but every opening now has one.
- `read_records` sends a follower to the lake after any failed read. By the code, that can't skip a record: the lake gives exactly the
  next one or `NOT_YET`. No disk fault was tried.
- A write to an R-tree gives an event with no changes, as its rows are only in shadow tables. The manual now says so.
