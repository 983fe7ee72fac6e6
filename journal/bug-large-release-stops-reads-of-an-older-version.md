# A large release that is put off stops readers of the version before it (open)

Found by the tester of the core. Case: `promise_large_release_stops_reads_of_an_older_version`, which is expected to fail.

**How it shows.** A database has been idle on version 1. With the store cut off, version 3 backfills more than the buffer holds.
Clients of version 2 then can't read until the store is back, though the step to 2 costs nothing.

**Cause.** A request asks for an upgrade to the newest version and not the one that it names (`engine/src/request.rs`), and a home
puts the whole span off.

**Tried.** Nothing yet.
