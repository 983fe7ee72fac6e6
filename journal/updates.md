# Updating one node at a time

## The problem

Up to 0.3.1 nodes demanded an equal protocol number, so each update stopped every region at once, and none could be undone.
[The new encoding](encodings.md) lets an old node skip a new field. It still can't read a new variant, and it loses a skipped field
when it writes that value again. So a new build must write nothing new while an old one may still run.

## Where the version lives

| Place | What it decides |
| --- | --- |
| The catalog's `decided` | There is no way back. The driver finishes the rest if the call dies |
| Each node's file `version`, and its greetings | Which builds may start on that folder, and which may connect |
| `head`, and each group's log | What the lake and that group may write. All members switch at the same entry |
| The catalog's `in_force` | What control may send, which tables the catalog has, and which version a new plan records |

Finalizing writes them in that order. Each step follows from what the cluster is seen to be, and only raises a number. So nothing
records progress, and the same code catches up a group, a lake or a catalog that is new or was put back.

The first plan was to check every node and then write the version everywhere. But an operator can roll a node back between the two.
It would then share a cluster with data that it drops. So every needed node must first have the version in its folder. The planted bug
`finalize-without-binding` leaves that out, and the simulation catches it.

Two nodes agree on the highest version that both know. That is only a ceiling: their connection is closed once the cluster passes it.
What they send goes by the cluster's version, because a message is often stored or passed on to a third node.

A new cluster starts at the newest version that its nodes speak. A catalog that is founded again keeps the version in their folders, so a
recovery finalizes nothing. Data of 0.3.1 is of version 1.

## Holding a new field back

| Option | Why not, or why |
| --- | --- |
| An `if` at each writer | Nothing notices one that is forgotten |
| The serializer leaves out listed fields, by a version that is global to the process | A lookup for each field on the hot path. Members would switch at different entries, and the simulation has many nodes in one process |
| **A type, `Since<2, T>`, that can only be made from a version** | It costs no bytes, and the golden tests can see it |

Golden samples alone let a definition grow, which is just what breaks an old node. So the sampler now also lists each definition's fields,
variants and types. Once a version is out, one that is not in its list and not inside a later `Since` fails. Writing the lists again adds
nothing to such a version. They don't cover what isn't serde's: Parquet columns, page deltas, packs, and JSON in the catalog.

## Testing two versions with one build

A second build of the workspace would not fit in CI's 20 minutes. With `TIDEWATER_SPEAKS=1-1` a test build claims an older range, and
panics if it decodes a newer `Since`. That is stricter than a real old build, which would skip a field. It can't show that the old
*code* copes, so `scripts/test-update` does the same with two real binaries.

Version 2 exists so that this is tested on something real. With it, each group logs its new leader (a new item in Raft's messages), keeps the last
eight (a new field in checkpoints), and reports them to `status` (a new field in a reply). Every restart of an update exercises all three.

The script passed with test builds of the commit before version 2 and of the one that added it, on a busy machine. It restarted 12 nodes three times
in about four minutes. All 30,800 requests that went through a balancer succeeded, and every promise held for the other 35,177 acknowledged writes.
Clients that call a node while it is down fail, of course, and a WebSocket is closed when its node stops.

One run had its binary replaced half way by mistake, so nodes that claimed version 2 met an item that they didn't know. They stopped as they should,
but exited before the reason was in their logs. An edge now gives its log time for that.

## A lake node of 0.3.1

Nothing in a bucket makes it exit. A false cluster id in its folder would, but its message then tells the operator to empty the folder. So the other
nodes recognise its greeting, and `status` names it. From 0.4.0 on, a lake node exits at its start if `head` is newer than it knows.

## Serving only two versions

0.4.1 served cluster versions 1 to 3. Below 3, each fix that needed a new fact fell back to 0.4.0's bug in silence. Five known bugs were of that kind,
such as an erasure that was called complete, and a write-off that used LSNs again.

| Option | Why not, or why |
| --- | --- |
| Refuse each such action with "finalize first" | It adds a branch to every one, for a state that lasts minutes |
| Finalize to 3 unasked, and serve nothing until that is done | Finalizing needs every node and group. A cluster with a lost region could then neither finalize nor write the region off |
| **Talk to no node that lacks version 3, and so take it for granted** | Nothing has to be waited for. The fallbacks are deleted |

`Since::always` makes a value of a version up to 3, and fails to compile for a later one. A group's log and `head` still say 1 or 2 until the driver raises them, as it does after a put-back.
One use stays tied to the log: a replica notes a newly failed upgrade while it *applies* an entry, so all members must switch at the same one.

My first plan bound an old folder to version 3 as soon as it was opened. But greetings carry that number, and a 0.4.0 that hears it exits. An operator who followed the usual steps would have
stopped the whole cluster with the first restart. So a node with an old folder names no version, asks every other node, and exits unchanged if an old one answers.
