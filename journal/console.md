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
