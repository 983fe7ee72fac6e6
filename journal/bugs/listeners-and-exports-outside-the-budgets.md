# Listeners and exports held memory and files outside the budgets

An independent tester of 0.4.0, which was a model, found all but the last of these. The cases are in `tests/cases/overload`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 600 exports ended an edge that may have 1,024 files (`stop_burst_of_exports`) | The proxy's connection to a lake node, and each request's health check, were not counted | The connection is one of the clients' files, or the call gets 503. Requests share one check of each node |
| 288 listeners that resumed in an outage took an edge to 2,132 MiB of 1,344 (`stop_listeners_that_resume_in`) | A page could end with a record of 64 MiB, so each cursor had a copy of its own. Reads claimed nothing | A large record begins a page, which listeners share. The home claims a large read first, and a follower that is refused asks again. Now 601 MiB, and all 288 get every record |
| 24 listeners took a lake node past 1,764 MiB of 1,384 (`stop_listeners_that_resume_at`) | Gathering took no turn, and a kept window held up to 32 MiB and a row of each run | It takes a turn. A kept window waits on disk, and claims its memory and its file. Now 832 MiB |
| Among 14 listeners an event cost four times as much (`slow_listeners_past_eight`) | Eight windows were kept, and the least recently used was dropped just before its turn | Up to 1,024 are kept, and only an idle one makes way |
| Slow downloads used up a lake node's files (`stop_slow_exports`) | An export's file and buffers were not counted | It claims them before it starts |

`status` said that all was well meanwhile. It now names a node that has refused or revoked anything for lack of memory or files in the last 5 s.
Before cluster version 3, or while the catalog is away, it knows that only of the node that answers.

**Cost.** A call that an edge passes on counts as two of its clients' files, and so does an export at a lake node. A listener that resumes from the lake
waits its turn among exports. A window that finds no room is gathered again for its next page.

**Options that lost.** Having a listener wait for a place among the windows would hold one of its edge's 16 calls to the lake, and so starve those that have a place.
Waiting for memory at the home would block the threads that free it.

**Not done.** The asking edge still counts a page only once it has come, since it can't know the size before. It asks for none while its budget is overdrawn and that database holds the most.
The disk that windows take is bounded only beyond the first eight.

**Ruled out.** A snapshot's replaced pages do count: `Lasting::shrink` adds them up whenever 128 KiB or a sixteenth more has been replaced, and the transaction claims that.

## Two bugs that the fix made

An independent tester, which was a model, found both.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 170 unread exports got another database's read of the past refused (`stop_slow_exports_hold`) | Their claims could not be revoked | A download's claim can be, and begins once the file is made. A task holds it, since nobody polls a body that isn't read |
| A listener that had missed one row stopped another database's sort (`stop_small_listeners`) | Every window took a turn of 128 MiB | A window is first gathered in a turn of 16 MiB, which waits for no scan. Past 4 MiB it starts again in the large turn |

**Cost.** An export of the database that holds the most can break off when memory is short, or be refused after its file was made.
The one chunk that a revoked export's connection still has is uncounted until that closes, after 60 s without a read.
A large window's first 4 MiB are gathered twice, and what is fetched ahead in the small turn may exceed its claim.
