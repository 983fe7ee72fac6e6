# The web console

## The problem

Support staff don't use a terminal. They need to find a workspace, see it at a moment, see what
changed, and put it back. The pages show text that strangers wrote, to someone whose token can
restore any database, so a single injected script would be a breach of the whole fleet.

## Options

| | For | Against |
| --- | --- | --- |
| React and a bundler | Familiar, many parts to borrow | `cargo install` would need Node, or the repository would hold a built bundle that nobody reviews |
| Pages rendered in Rust | One language | Dragging the timeline needs script anyway. The server would act for the user, which is a second path to check tokens on |
| **Plain modules that call the public interface** | No build step, and what is reviewed is what runs. It can do nothing that the token can't | A small element builder of our own, and types in comments for `tsc` |

Only the last was built. The element builder takes strings as text and has no way to parse markup,
and the content policy demands Trusted Types, so the browser would refuse `innerHTML` if someone
added it.

## Details that decide whether it tells the truth

- **Numbers stay digits.** `JSON.parse` turns the id 9007199254740993 into its neighbour, which would
  open another row's history, and 7.0 into 7, which hides a retype. Cells keep their source text.
- **Links are pinned.** As soon as "latest" is resolved, its time is written into the address. People
  paste the address bar into tickets, and a link that meant "now" would show something else tomorrow.
- **One parser for moments.** "tuesday 14:03" goes to the node, with the user's zone, and through the
  same code as on the command line. A second parser in JavaScript would have disagreed about the hour
  that happens twice.
- **A restore carries the LSN of its preview**, so it can't undo a write that the preview didn't show.
- **A row's history** was first always read up to the latest moment. If the table had been dropped and
  made again, that showed a different table's row under the same name. Now it falls back to the chosen
  moment, and says so.
- The restore page first reused the diff's list of schema changes. A screenshot showed it saying that
  a column would get its old name back, which a restore doesn't do to an app's schema.

The history routes were admin-only, which would have put a token that can delete databases and mint
tokens in every support browser. Hence the `support` scope: read anything, restore, and nothing else.

## A moment that names a record

Support's trial of 0.2.0 found that Activity blamed a release for the delete that followed it. An
upgrade and the write that caused it share a commit time, as do the writes of one batch: with eight
writers, 39 of 61 "What changed" links compared a moment with itself.

| Option | Why not |
| --- | --- |
| Give each record its own microsecond | It does nothing for history that is already stored |
| Compute one record's changes without a moment | Activity would be right, but nobody could read, fork or restore the state between two records |
| **A third kind of moment, `r118`** | Chosen. Every stored row already has its LSN |

Its cut is the snapshot that brought the record, less the rows of later records. A base cut at that
very snapshot may hold those later rows, so only an earlier base may serve. The snapshot is found by
reading the log backwards in strides of 64, 4,096 and so on, since most questions are about last week.
The lake's random histories now check records too, through compaction, retention and large upgrades.

Two databases of one name both have a record 118. The plain form means the newest, as someone who
has just read `Tidewater-Position` expects. A link must mean the same next year, so the console writes
`r118-db42`.

## Following a row

The fallback above was the wrong idea: it asked for "the table of this name" at two moments and guessed
whether they were the same. The route now takes the moment at which the names were read, and follows
ids from there. It returns every column that the row ever had, since leaving out a dropped one had made
a real change read "to the same values". A seeded test of `REPLACE`, key changes and reused rowids
compares each record's reading, its counts in Activity and each key's history with what the home
showed after that write.

## Finding "Müller"

| Option | Why not |
| --- | --- |
| A Unicode `lower()` in the engine | Apps' SQL must behave as stock SQLite does |
| `GLOB '*[mM][üÜ]…*'` | It can't match `ß` to `SS`, or a composed letter to one with a combining mark |
| Filter in the browser | It would fetch the whole table |
| **`replace()` for just the characters that fold into part of the search text** | Chosen. Plain ASCII costs a few extra calls at most |

## Unknown and old

The overview used to be rebuilt by a timer that the previous success had set. One failure ended it, a
hang left "Healthy" on the screen, and each success cleared the selection. Now each part of the page
has a loop that nothing ends, turns grey when an answer is five seconds late, and changes only the text
that differs. A slow request doesn't prove that a node is gone, so the banner that offers other nodes
waits for `/health` to go unanswered too, and it never aborts a request.

Aborting a restore's request can't tell whether it committed. The dialog gives each restore an id, and
on Cancel or a lost reply asks the cluster to settle that id. It reports only that answer.
