# A lake node keeps work only while it gets it done

## The problem

At [the whole peak](whole-peak.md) the lag reached 291 s behind two slow lake nodes. The committer dealt shards to every node whose beats arrived, and a beat is a few bytes that leave a sick node easily.
Testers then showed the same with a narrow link and with a closed port.

## What to measure

| Option | Verdict |
| --- | --- |
| How long a node's rounds take | Behind a narrow link the rounds are small and quick. The queue is in the edges' send buffers, where the node can't see it |
| The age of the records that a node commits | It compares two machines' clocks, and a node that receives nothing has no sample |
| A probe for each cause: CPU, link, disk, port | Each is a guess about the cause, and the next cause has none |
| **How long each group's records wait for each node, by the group's own steady clock** | It is the lag itself, split by node. It takes a few bytes in the news that a group sends twice a second anyway |

A group's news used to stay with one lake node until a call failed. It now leaves a node that is 3 s late, since the report on a slow node must not wait behind that node.
A node's wait is the median of the groups' reports, so one edge with a bad link condemns nobody. A large shipment is allowed a second for each 2 MB.

## The rule

It is in `lake/src/protocol/progress.rs`, and [the manual](../docs/lake.md#slow-lake-nodes) states it. The numbers come from P8's 30 s, and were not tuned by measurement.

- **6 s, lasting 4 s.** A sound node's wait is a second or two. A node that takes nothing is relieved after 10 s, which leaves 20 s for the heirs to load its shards and catch up.
- **Another does as much work.** Eight shards on three nodes give two of them half as much again. Under a bulk load those two are late and the third is not, and relieving either would make it worse.
- **15 s without that proof.** If only the sick node has traffic, no other can show what it could do. The edges admit 8 s of a bulk load, so 15 s is not a load's doing. If it is all the same, the heir falls behind too, and so only one such try is open at a time.
- **15 s to settle** after a node gains shards, as it must load them.
- **A minute, doubling.** Nothing but work shows that a node is well again. Each try at a node that is still sick raises the lag to about 20 s for a moment.

Reliefs are kept in `head`. So a new committer doesn't give the shards straight back, and every node can name the sick one.

## The committer

| Option | Verdict |
| --- | --- |
| It names its heir in `head` | The rules for [the newest snapshot](newest-snapshot.md) rest on every new committer's claim and jump. This would be a second way in |
| It stops answering until another takes over | That stops all commits for 3 s, on top of the lag |
| **Any able node takes over from a committer that `head` shows as relieved** | It is the usual takeover, and the sick committer goes on until then |

A committer whose link is so full that beats don't arrive takes the others for dead, keeps every shard, and has nobody to compare itself with. So a node also takes over if `head` has gone on for 6 s without its offer, while
the edges tell it that they wait for the committer. If that node were the sick one, they would not be waiting.

## What it costs

A node is relieved of all its shards, though one that is only a little too slow could keep some. A sound node that stalled for over 10 s, and still sent beats, is out of work for a minute.
Groups that wait for a node send two more small calls a second.

## Tests

`sim/src/uneven.rs` runs real edges and lake nodes with one node short of CPU, behind a narrow or jammed link, or out of reach, as the committer and as another, and with all nodes slow. The planted bug `keep-a-laggard` turns the rule off.
