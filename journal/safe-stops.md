# Stopping beside a member that is down

## The problem

A restarted member can't vote until it has heard from the others, [and must not](replication.md). If an edge died and another was restarted
within the minute before a spare came, their groups had no leader. Only a leader can seat a spare, so they stayed down with three of four edges up.

## Options

| Option | Why, or why not |
| --- | --- |
| A note of a clean stop, which lets the disk be trusted | An old image of the disk has such a note too |
| Refuse to stop | The supervisor kills the process anyway |
| Give the stopping edge's own seat to the spare | The group would go on with two live members, and the edge's copy is thrown away |
| **Replace the missing member at once, and vote until that is done** | Chosen. It is the copy that would have been made a minute later |

The stopping edge asks the driver to skip its wait, and the driver does so only for nodes that it finds down itself. To know whether waiting
is of use, the edge runs placement on its own view. So without a spare, or when the whole cluster is stopped, it leaves about as soon as before.

`/ready?stop` also asks the other members, since a leader calls one healthy for 0.6 s after its death, and throughout its stop.

## What it costs

With 32 small databases on a busy machine, the edge left after 2.5 s beside a killed member, and 5.2 s beside a paused one, in one run each.
The wait ends after 32 s, so groups that take longer to copy still stop. Two restarts that overlap now cause a copy.
A yes [holds the others back](bugs/two-edges-are-both-told-that-they-may-stop.md) for 15 s.

## A note left with a peer

With no spare, a planned restart beside a dead member still stopped the group. The member needs proof that no run of it came between its stop and its start,
and nothing on its own disk can give that.

| Option | Why, or why not |
| --- | --- |
| A file under `/run`, with the boot's id | The node may have run on another machine meanwhile |
| A note with every live peer | A run that had used one peer's note would leave the other's valid. An old disk could then claim that one |
| **A note with one peer, in memory** | Chosen. A run counts only after it has asked all members, or the one that holds the note. Either way it has asked the holder |

The note has the member's term and the last entry that it has synced, and the member is silent from then on. The holder gives it to the first run that asks. Three things had to be added
to that idea, and each was found on paper.

- **A note can arrive late,** after the next run has asked. So the holder first draws a challenge, which the next question voids.
- **A learner is admitted without asking anyone but its leader.** The other two would have to change the members for that. So the holder drops the note when it hears from any third node, and
  notes are only for groups of three voters with no change under way.
- **A floor is also given outside the usual handler,** by a member that holds out against another history. So the holder looks at each message before it is admitted.

The note only replaces the absent member's floor. The restarted member still doubts the group's word, so the lake must vouch for the two.

`replication/tests/seeded/notes.rs` always keeps one member away, and stops, crashes and puts back another. Its 150 seeds pass, and with a holder that never drops the note, a committed entry changes.
We also planted a member that goes on voting after its note, and 1,000 seeds did not catch that. The absent member's log is behind by then, so it can't win that vote. The rule stays, and that planted bug went.

**One gap remains.** A run need not ask a holder that has been declared dead. If that holder is in fact running, and returns to a peer whose disk has been put back to before the declaration, while the third
member is away, the two make a majority that lacks writes. Vouching is then the only guard. A note that expires would close the gap, but every start beside a dead member would have to outwait it.
The note counts only for a disk that reaches it, so an empty or older disk waits as before.
