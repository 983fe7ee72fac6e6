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

## A store that takes no puts

The manual promises that reads go on while the store takes no puts, and no jump can be committed then. At first a node whose commits failed simply answered. Take two runs, in
which `lake-1` is the committer:

- **A.** `lake-1` commits 12 and dies. The store fills.
- **B.** `lake-1` commits 12, commits 13, tells a client of it, and dies before any other node hears of it. The store goes back to 12, and fills.

`lake-2` saw the same in both, and said 12, which is wrong in B. I first offered this as a proof that nothing can help. An independent reader, which was a model, refuted that: a refusal is
right in both runs, and `lake-1` could have had another node acknowledge 13 before it told anybody. That is now built (`witness.rs`), so that A still reads and B can't happen.

5. The committer announces each commit to the other lake nodes, and gives its id to a client only once one has answered. If none does, it goes on alone after 4 s. Each node that is up has by then read
   a commit that was never announced to it.
6. Each node keeps the highest id that it knows in a file.
7. A node whose commits fail answers if no node knows a higher id, and either all answer, or one has kept reading `head` since that very id was announced to it. The committer and another may not both be silent.

| Option | Why not |
| --- | --- |
| Refuse whenever the committer is silent | A full store and one dead node would stop all queries of the present |
| A committer with no witness refuses, or always waits 4 s | So would two dead nodes of three, or one of two, on a healthy store |
| Take the edges' word | They hear only of snapshots that confirm their records |

It costs one small call to each lake node and one write of 16 bytes for each commit. When the last other lake node dies, the committer's queries wait up to 4 s, once. On a full store, the
newest snapshot is refused if the committer was cut off from the others before it died, or if all nodes restarted and one is still away. Until an update is finalized nothing is announced, so all
lake nodes must answer there.

## Nodes that have lost their disks

Rule 7 took a node with no file for one that knew no higher id. So the id fell if every node that knew it had also lost its disk. A new case showed a fall from 5,121 to 6.
Two more ways led there. A folder that was put back had an older id. And a power cut could lose the file's last write on the committer and its witness together.

| Option | Why not, or why |
| --- | --- |
| Skip ahead by the clock | Every new committer does so already. It takes a commit, and here the store takes none |
| Tell a higher id than the store's, with no commit | That id would later be among the skipped ones, so a query at it would lose its answer within retention |
| Trust only what a running process remembers | A lake that restarts on a full store would refuse every query of the present, which the manual promises to answer |
| Keep the id in memory that outlives the process, such as `/dev/shm` | No backup has that. But a new container has none either, so by itself it comes to the option above. It was added beside the file later |
| **Count a node as silent unless its file is as it left it** | It takes no new message, and the file needs no sync any more |

8. The file names the machine's boot and the time of its last write. One that is missing or damaged, is from another boot, or was changed later, counts as none.
9. A node with no id counts as silent in rule 7, until it learns of a later commit. Before an update is finalized it says that it is not sure, as does one whose file has a higher id.
10. In rule 3, such a node counts as silent too. That rule had taken the word of a node that took over, committed and restarted during the committer's stall.

The price is that a full store's newest snapshot is refused once all lake machines have rebooted, until it has room again. Queries at a snapshot or a time go on.

### What is left

We first thought that a file system which is rolled back in place could not be told from a restart. An independent tester showed that to be wrong twice over. Renaming an earlier folder back was
enough to make the id fall, from 8,193 to 3,073. And the machine's memory outlasts both, so it can tell. The id is now also noted in `/dev/shm`, and a file that is behind that note counts as none.

Now take two runs on a store that takes no puts. The lake nodes are cut off from the edges until the query.

- **A.** The lake commits 12. Its nodes are started again in new containers, on the same volumes and machines.
- **B.** It commits 12 and 13. The store goes back to 12, and so does each volume, by its blocks. The nodes are started in new containers.

The store, the edges, the files with their times, the boot and the empty memory are the same in both. The manual promises the answer 12 in A, which is an ordinary restart, and in B that is a fall. So B is among the
limits of disks that are put back, where nothing newer is left to compare with. A virtual machine that is put back with its memory is the same.
