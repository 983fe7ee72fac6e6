# Text was shifted the wrong way, a date rounded up, and a RANGE frame overflowed

Found by the review of 0.3.0. Cases: `text-instant-at-time-zone`, `last-instant-of-a-day`,
`range-past-the-largest-integer`.

**How it showed.** `'…Z' AT TIME ZONE` gave another instant, `23:59:59.9999999` had the next day's date, and a frame at
the largest integer took in the NULLs.

**Cause.** Text was always read as a time with no zone. The date was taken after rounding. DataFusion ends a frame that
overflows at the partition's end.

**Fix.** Text that names a zone is refused there, as the result's type would differ from row to row. A date is the one
that is written. Integer keys of a frame with an offset have 128 bits.

**Data.** Nothing stored was wrong.

**Cost.** Such frames compare wider keys.

**Tests.** The cases.
