# The object store

## Problem

Every lake promise rests on one conditional put: two committers that both believe they swapped
`head` would fork history. A cluster on one machine needs an S3 service that gets this right,
without Docker and without a download.

## Options

The early prototypes raced 300 times for one key and counted the races with exactly one winner.

| Option | Races with one winner | Other findings |
| --- | --- | --- |
| MinIO | 300 | If-Match on a missing key succeeds. Folders aren't synced. A second program to install |
| `s3s-fs` | 104 | |
| Garage | 0 | |
| `s3s` for the protocol, our own files beneath | all (80 rounds of 8 racers in each conformance run) | About 350 lines |

We took the last. `s3s` does signatures, XML and ranges. We add one file for each object, a lock
for each key, and syncs of the file and of its folder.

## Details that took thought

- **Readers take the key's lock too.** A put renames, then syncs the folder. A reader that slipped
  in between could see a `head` that a power cut then takes back, and snapshot ids would fall. For
  the same reason a store that starts syncs its folder first: the last process may have been killed
  between the two steps.
- **ETags are random, not a hash of the content.** An MD5 of every Parquet byte costs CPU that
  counts against the headline figure, and equal content with an equal tag would let a stale
  If-Match succeed.
- **The library repeats nothing.** It would retry a put whose reply was lost, and the retry would
  then conflict with our own first attempt. [The client](store-client.md) does the repeating.
- **Several endpoints.** One disk can't take a full-size lake. A key's CRC picks its endpoint, which
  is enough because only single keys are ever compared and swapped. A first sketch pinned `head` to
  the first endpoint; hashing it like any other key needs no special case.
- **Keys are always explicit.** Without them the S3 client asks the cloud's metadata address.

## The probe

Each lake node races eight puts for one key, four times over, with If-None-Match and with If-Match,
then tries a stale tag and reads back. A store that fails is refused. The planted bug
`store-ignores-conditions` shows that the probe notices. The probe does not try If-Match on a
missing key, which MinIO gets wrong, because `head` is never deleted.

## A store that refuses

The probe took every unclassified error for a store that isn't up yet, and ran again 250 ms later. On a
429 or a 400 that was over a hundred puts a second, for ever. Pauses now double. A 4xx ends the start
on its fourth try, and a 429 on its eighth, since a store that can't take the probe's eight puts to
one key can't take `head` either. A 5xx or no answer is still waited for, as outages end.

A process's environment can't change, so `AWS_SESSION_TOKEN` can't be read "again". Asking the cloud's
metadata service would break the rule above, so temporary keys come from a file.

## A shared bucket

The sweep of Iceberg publications deleted whatever was under `iceberg/` and an hour old, which is
just where a team keeps its own warehouse. The lake's sweep took `2024-01.parquet` for an object with
the id 0x2024. Moving to a less likely folder would only make this rarer. Each sweep now builds the
name that an object of ours would have, and deletes on an exact match alone.

## An idle lake

Groups vouch for the time about once a second, and each time the committer replaced `head`. A versioned
bucket keeps every one.

| Option | Against |
| --- | --- |
| Groups vouch less often when idle | A read of a recent time would wait for that, or the lake would have to call every group |
| Drop the news while idle | A region that then died would leave its last seconds unreadable, though it had vouched for them |
| **The committer holds the news back, and commits it when a reader waits** | Lag must count what is held, or a healthy idle lake would seem behind |

The news is held in the shell, with the word of each group that sent it, and comes back as an offer of
its own. The protocol already takes offers that come late, so it didn't change. `head` is still replaced
every 20 s, which bounds what a committer's crash can forget, and finds a store that refuses writes.

The first version rested for 30 s, and forgot the held times as it let them go. Watched for a minute, an
idle lake showed 31 s of lag in the instant before they were committed, which `status` calls a problem.

## Standing in for S3

On loopback the embedded store answers in a millisecond, which hides every chain of requests and every wait for the
slowest of many. With `store.like_s3`, or `tidewater dev --store-like-s3`, a get takes 20 to 40 ms and a put 100 to 200,
at 80 MB a second. A share of requests take 1 to 3 s more, and a share are refused with `SlowDown`. These are round
numbers that we chose, and not a measurement of S3. The delay is in the service and not in the client, so that the client's
own repeats are tested too. The benchmark's relay, which can slow older builds, draws from the same model.
