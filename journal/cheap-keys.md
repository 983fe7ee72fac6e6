# Cheap idempotency keys

## Problem

The manual tells apps to send a key with every write. A key and its reply were a row of a second SQLite file, at the place of the
key's hash. So each write ran three more statements, and rebalanced a random page full of other replies. No run had reached a full window.

## Options

| Design | Why it was or wasn't built |
| --- | --- |
| Two SQLite tables: replies by rowid, and an index of hashes | Not built. It has more statements, and a sorted page shifts half of its cell pointers at each insert |
| Keys in the leader's memory, rebuilt from the log | Not built. Moves, copies, checkpoints and repairs would each need a second kind of state |
| Linear hashing | Not built. It needs overflow chains and a count of live keys, and fills its pages less than a tree |
| A ring of replies, and a B-tree of 32-bit tags with unsorted pages | Built. A key appends to one page and fills one slot of another. Nothing is deleted, and a split writes only the new page |

Both stay among the database's pages, so they commit, replicate and move as before.

## Figures

`cargo run --release -p tidewater-engine --example keys` fills a day's window of one database in memory, and then compares writes with
and without a key. Each figure is one run on a busy machine. Only the engine is timed, so what the log's bytes cost three members comes on top.

| Keys in the window | Before: µs, and bytes of log | After | Stored bytes a key, before and after |
| --- | --- | --- | --- |
| 1,000 | 19.3, 922 | 3.4, 218 | 262, 212 |
| 100,000 | 25.9, 1,054 | 5.2, 221 | 244, 214 |
| 3,000,000 | 34.8, 1,362 | 5.1, 223 | 217, 226 |

The log's bytes include the reply. By the layout, about 95 are the entry's head, the slot, the patches' framing and the hash for the lake, and about
35 more are the request's hash, the time and the format's mark, which are stored with the reply. So the target of 100 beyond the reply is missed by about a third.

A lookup now touches only the tree, which is about 17 bytes a key. It used to touch a random page of all the replies. The disk that a
day's keys take has hardly changed, since most of it is replies.

## Wrong guesses

- The first measurement showed 104 bytes of log, and 300 before. Every reply had one length, so a new entry fell exactly on an expired one,
  and the delta left out the equal bytes. The example now varies the replies.
- Room was to be added as for the side file, a whole extent at once. Extents must grow with the file for the header to hold their list, so
  at 10 GB of keys one write would have added millions of pages. An extent now comes 256 pages at a time, behind a gap for the main file to grow into.
  The gap, a 64th of the extent, still comes at once, and so does the rest if the main file outgrows it.

## Keys of 0.3.1

They stay in the side file, which is also searched until they must all have expired. Its pages are not given back.
