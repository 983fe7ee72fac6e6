# Scrubbing

## The problem

Checksums find damage only when somebody reads the bytes. Most of 18 months of history is never read, so damage there could outlive the last
backup that has a sound copy.

## The schedule

| Option | Verdict |
| --- | --- |
| Each node walks its shards, from the start after each restart | A node that restarts weekly never reaches the end |
| A place in each shard's list of files | A place to keep for each shard, in lists that change all the time, and a pace to work out |
| **Each object has a fixed turn in the week, from its name** | Chosen. One time in `head` says how far scrubbing has come, and the clock sets the pace |

The week has a slot for each shard, so a pass needs only one shard's manifests, which its node has cached. A pass is committed every five
minutes. Files that live for seconds are hardly ever read twice. After an outage, passes follow each other without a rest.

The objects that failed are in `head` too. Otherwise a restart would hide known damage for a week. Each pass checks them again.

## What it costs

Every byte is fetched once a week. At 80 TB that is 130 MB and 16 gets a second, on one node at a time, by calculation. Nothing is decoded, and nothing enters the cache.

A late scrub is shown in `status`, but is not one of its problems. A cluster that had been off for days would otherwise count as unhealthy until it had read
much of its lake.
