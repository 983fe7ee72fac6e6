# The journal

Each file records one design decision: the problem, the options with their numbers, and what failed. [`bugs/`](bugs) has a file for each
bug, named after its symptom.

## Replicas and groups

- [Raft: our own core, one log for all groups, and a floor after every start](replication.md)
- [Reads without a clock, and mostly without a round](reads.md)
- [One state machine for each edge](edge-core.md)
- [An edge's loop, and what its parts give each other](loops.md)
- [Giving a leader's state to parts](leader-parts.md)
- [Incarnations of a group's log](incarnations.md)
- [Catching up by what differs](catching-up.md)
- [Failover under load](failover.md)
- [Warm heirs, and one handover at a time](warm-heirs.md)
- [Many groups, and large regions](many-groups.md)
- [Members on three hosts](hosts.md)
- [Stopping, coming back, and being slow](stopping-and-slow-nodes.md)
- [Disks that fail to read, or to sync](failing-disks.md)
- [Pages, checkpoints and copies](page-store.md)
- [Packs: checkpoints that cost what changed](packs.md)
- [Data larger than memory](cold-pages.md)
- [Waiting for a page without a thread](waiting-for-pages.md), which [one read for a miss](one-read-for-a-miss.md) replaced
- [What SQL and its pages cost a request](request-pages.md)
- [Where a request's time goes, and fewer waits for a write](cheaper-requests.md)
- [Slow requests, and the waits on a write's path](slow-turns.md)
- [The buffer](buffer.md)
- [Streams of changes](listeners.md)
- [One range of LSNs for each name](reused-names.md)
- [Sync at the home](sync-at-the-home.md)
- [Clients of our own, for phones and for Python](sync-client.md)
- [Syncing only a user's own rows](own-rows.md)
- [The npm package on the direct protocol](direct-client.md)
- [Sync with unmodified clients](sync.md)
- [Whose push it is](whose-push.md)
- [Notes that complete a push](push-notes.md)
- [Moving databases](moves.md)
- [Evacuating a region](evacuation.md)
- [Balancing groups, leaders and databases](balancing.md)
- [Load goes where there is room](load-goes-where-there-is-room.md)
- [An edge whose disk hangs stands aside](hung-disks.md)
- [An edge that loses packets stands aside](lost-packets.md)
- [Stopping beside a member that is down](safe-stops.md)
- [Zones, and which region is nearest](zones.md)

## One history, and recovery

- [One history](one-history.md)
- [A lease for a home](lease.md)
- [One time for the cluster](cluster-time.md)
- [A reseed merges the two catalogs](merging-catalogs.md)
- [Reseeding many groups](reseeding-many-groups.md)
- [Comparing a home with the lake, and mending the lake](verifying-the-lake.md)
- [Whole copies, and keys in the feed](whole-copies.md)
- [Forks that go as pages](forks-as-pages.md)
- [Each change's cause](causes.md)

## SQL and schemas

- [The engine](engine.md)
- [Cheap idempotency keys](cheap-keys.md)
- [Statistics on shared connections](statistics.md)
- [Capturing changes](change-capture.md)
- [Limits: time, memory and clients that leave](limits.md)
- [Serving many schema versions from one set of b-trees](schema-versions.md)
- [Making a migration do what SQLite does](migrations.md)
- [Upgrading by comparing storages, not by replaying DDL](upgrades.md)
- [Staging, pausing and withdrawing a release](stages.md)
- [Versions as changes, each with an image](versions-as-changes.md)
- [Round trips in a release](publishing.md)
- [What a stream of releases costs an edge](releases.md)
- [Upgrades that cost the same at any width](upgrade-shortcuts.md)
- [Sparing dormant databases](dormant-databases.md)
- [A release under a real app's load](releases-under-load.md)
- [Upgrading a database that doesn't fit in memory](large-upgrades.md)
- [Older clients keep their collations, conflict targets and cascades](old-clients.md)
- [Data that moves while older clients write](moves-and-older-clients.md)
- [Judging a conversion by trying it](trying-conversions.md)
- [A dropped foreign key with no action](dropped-keys.md)
- [Comparing a column whose values were never converted](retyped-columns.md)
- [SQLite's hooks in Rust](hooks-in-rust.md)
- [SQLite's fixes since 3.55.0](sqlite-fixes.md)
- [One judge of a retype's orphans](retype-orphans.md)
- [What a release reads and writes](release-records.md)
- [Values that a release moves](moved-values.md)
- [Reads under an upgrade that can't commit](previews.md)

## Requests

- [The cost of the front door](front-door.md)
- [Many requests on a connection: HTTP/2, the npm package and the balancer](http2.md)
- [Batons that the server doesn't remember](batons.md)
- [The catalog, and the route to a home](catalog-and-routing.md)
- [When the catalog or a region is away](catalog-outages.md)
- [Connections between nodes](network.md)
- [Going round a cut link, a stalled log and slow name servers](detours.md)
- [Tokens](tokens.md)
- [The audit trail](audit.md)
- [Tokens at the home](tokens-at-home.md)
- [Residency, and an app's managing token](residency.md)
- [One loop in place of the serving threads](one-loop.md), and [several loops on one edge](several-loops.md)
- [The order of work in a turn](shape-of-a-turn.md)
- [Guided builds, huge pages and link-time optimisation](guided-builds.md)
- [The front door on an edge's loop](door-on-the-loop.md)
- [A loop's links to other edges](links.md), and [those that fail only some of the time](bad-links.md)
- [Where the time goes at the whole peak](where-the-time-goes.md), and [later runs on real machines](peak-again.md)
- [The whole peak, audited](whole-peak.md)
- [Comparing variants within one run](comparing-variants.md)
- [Using every core](threads.md), before the loop
- [Working in turns](turns.md)
- [Reading clients on a beat](beats.md), before the loop
- [Waiting only when it pays](pacing.md), before the loop
- [What a request costs, and what made it cheaper](request-cost.md)
- [Overload: holding instead of refusing](overload.md)
- [Stalls, and why the allocator is jemalloc](stalls.md)
- [The paths that the main benchmark leaves out](other-paths.md)
- [Slow statements take turns](slow-statements-take-turns.md)

## The lake

- [The object store](store.md)
- [One client for the store](store-client.md)
- [Committing from many writers](commit.md)
- [Confirming the newest snapshot](newest-snapshot.md)
- [Rows in Parquet](shredding.md)
- [Bases and compaction](compaction.md)
- [Quiet tables](quiet-tables.md)
- [Jobs of bounded size](long-jobs.md)
- [Packing settled changes](packing.md)
- [Checksums in the lake](checksums.md)
- [Scrubbing](scrubbing.md)
- [A fresh or shared file that parity can't mend](spares.md)
- [Records that are shipped again](shipped-again.md)
- [Retention and deleting files](retention.md)
- [Erasing a database](erasing.md)
- [An erasure is complete when the files say so](erasing-by-content.md)
- [Making a lake node's resources level off](lake-resources.md)
- [The lake at 80 TB, on paper](lake-scale.md)
- [An aged lake](aged-lake.md)
- [Doubling the shards while serving](resharding.md)
- [Ingest on a store as slow as S3](ingest-on-s3.md)
- [A lake node keeps work only while it gets it done](slow-lake-nodes.md)
- [A second copy from the first second](early-spares.md)

## The past

- [Reading one database's past](past-reads.md)
- [The first answer about a large workspace](large-pasts.md)
- [Restores](restores.md)
- [Restores do what is proven right, and refuse the rest by name](doubts.md)
- [Undoing an upgrade, and mending a fleet](undoing-upgrades.md)
- [The web console](console.md)

## Analysts

- [Converting a column once](revised-types.md)
- [Scanning live rows across databases](scans.md)
- [Scans with many workspaces and many analysts](scans-at-scale.md)
- [Reading only what was asked for](reading-less.md)
- [The feed across releases](feed-across-releases.md)
- [Closing the dialect](dialect.md)
- [Columns that hold several types, in a typed engine](mixed-columns.md)
- [Declared types for analysts](declared-types.md)
- [Views and virtual columns across databases](views.md)
- [The order of joins, and TPC-H](join-order.md)
- [Spreading a query over lake nodes](spreading-queries.md)
- [One answer for a query at a snapshot](repeatable-answers.md)
- [Showing the lake as Iceberg](iceberg.md)
- [Iceberg and the Postgres protocol, against their specifications](analysts-protocols.md)
- [A lake node's memory is bounded by what is measured](measured-memory.md)

## Operating

- [An encoding that can gain fields](encodings.md)
- [Updating one node at a time](updates.md)
- [One verdict on health](status.md)
- [Finding the hot workspace](top.md)
- [First use](first-use.md)
- [Certificates, addresses, roles and idle clients](surroundings.md)

## Testing and measuring

- [One region on real machines](one-region.md)
- [Busy is not sick: overload and handovers](busy-is-not-sick.md)
- [The work that CI refused](set-aside/README.md)
- [Bugs that no server is said to be able to fix](beyond-any-server.md)
- [A quicker CI](ci.md)
- [The simulation](simulation.md)
- [The fault run](fault-run.md)
- [Checking the promises against what clients saw](checking-the-promises.md), and [the last check before 0.5.0](last-check.md)
- [Each promise's judge](judges.md)
- [Random queries against SQLite](random-queries.md)
- [Reading the newest code against the promises](independent-review.md)
- [Reading the code against what it relies on](review-against-specs.md)
- [The benchmark](benchmark.md)
- [A benchmark of a real app](real-app-benchmark.md)
- [Measuring outages on the real app](outage-scenarios.md)
- [The baseline](baseline.md)
- [Climbing to the full size](full-size.md)
- [The runs behind 0.2.0's figures](figures-0.2.0.md)
- [The runs behind 0.5.0's figures](figures-0.5.0.md), and [those that were not measured again](figures-before-0.5.0.md)
- [A first reading of the shortened manual](first-reading.md)
- [The runs behind 0.3.0's figures](figures-0.3.0.md)
- [What the fixes cost against 0.3.0](cost-of-the-fixes.md)
- [The largest region, on machines of its own](largest-region.md)
