# Confirming the newest snapshot

## Problem

The committer gave out snapshot 13 and died, and the store went back to a copy with 12. Another lake node read `head`, and called 12 the newest. The brief promises
that ids only increase. [An earlier try](bugs/new-committer-gives-out-a-lost-id.md) asked the committer, and still failed: the lost commit was a takeover, so the old `head` named a
live node that didn't know that it had been ousted.

## Options

| Option | Why not, or why |
| --- | --- |
| Prove that nothing can help | It isn't so. A node can always refuse, or commit a jump before it answers |
| Leave each id with a majority of the catalog's members before telling it | Every query pays 60 to 200 ms, and a lake that is cut off from the edges answers none |
| Ask every lake node, and jump if one is silent | With one node down for long, each query adds a jump to `head` for good |
| Tell an id only once it has stood in the store for 3 s | The newest snapshot would always be 3 s older |
| **Ask the committer, and make a takeover known before it counts** | One round trip within the lake for each query. Only a lost committer costs more |

## The rules

1. A node tells the newest snapshot only once the committer that `head` names has confirmed it. That committer remembers all its commits, so a store that lacks one is noticed.
2. A new committer confirms nothing until all other lake nodes have heard of its jump, or 4 s have passed. A node that reads `head` at least every 3 s has then seen it, and refuses any older one.
3. A committer that has gone over 3 s without reading `head` may have been ousted unawares. If another lake node is then silent, it jumps again before it confirms.
4. A node that can't reach the committer also takes two further commits of the same reign, over at least 4 s, as its word.

## Cost

After the committer is killed, queries of the newest snapshot wait for the takeover and rule 2, which is about 7 s. They didn't wait at all before. Queries at a snapshot or a time
are unchanged, and so is `tidewater status`, which must be able to report on a lake with no committer.

## What is still open

The manual promises that reads go on while the store takes no puts. So a node whose commits fail answers without a committer's word. Take two runs, in which `lake-1` is the committer:

- **A.** `lake-1` commits 12 and dies. The store fills.
- **B.** `lake-1` commits 12, commits 13, tells a client of it, and dies before any other node hears of it. The store goes back to 12, and fills.

`lake-2` sees the same in both, and says 12, which is wrong in B. I first offered this as a proof that nothing can help. An independent reader, which was a model, refuted that: a refusal is
right in both runs, and `lake-1` could have had another node acknowledge 13 before it told anybody. So it is a trade-off. We keep the reads, since a full store is an ordinary fault and B takes
three at once, and the known issues list it. That reader reproduced B, which is now `wrong_snapshot_falls_if_the_store_then_takes_no_puts`.

Rule 3 also takes the word of a node that has restarted. That is wrong only if it took over, committed, and restarted during the committer's stall, and the store was swapped in that time too.
