# A first reading of the shortened manual

The manual was cut to about half, and a cut can drop the condition that made a sentence true. So I, a model that was new to the project,
followed the README, traced a write through the code by the architecture page, and compared five pages with their old text.

## What stopped me

- The README's five minutes worked as written. `db create` printed a URL with another port than the README's, since it names the leader.
  The README doesn't say that `tidewater dev` keeps its data in `.tidewater`.
- Every path in the architecture page exists, and the crates import in the order that it gives. I read the code of steps 1, 2, 3 and 5 in part,
  and mostly the modules' own descriptions for the rest. Steps 2 and 9 each left out a file that does the work. Step 1 didn't say that a large request or a new token goes to a task.
- My edges led half as many groups as the operations page said. I suspected a bug, but a cluster on one machine does that on purpose.

## What I mended

| The page said | What was wrong | How I knew |
| --- | --- | --- |
| After any error in the table but `OUTCOME_UNKNOWN`, the request was not applied | Four of those codes can also be one statement's. A script kept its first insert after `SCHEMA_LOCKED`, and a transaction went on to commit | I ran both |
| After `OUTCOME_UNKNOWN`, send it again under the same key | A write that had no key could be applied twice. The warning that a read can't settle a broken connection was gone | The old text |
| Grant a lease if no write-off has begun | The same command also vouches that no disk was put back | The code and the command's help |
| Note the time, delete a damaged database, and fork it | Writes between the first two steps would be lost | The same page's other recipe stops the writers first |
| "Restore" a store or lake that is down | That reads as putting back a backup, which loses history | I read it so |
| A purge shortens a backup's time only if `lake.erase_seconds` is under a day | It also caps a `lake.grace_seconds` that was raised | The code |
| A pause stops all further databases | One that has answered reads under the new version still takes it | The old text and the code |
| A failed upgrade always blocks retirement | It has two exceptions | The code |

I also put back that a parent's delete sets a dropped foreign key's columns to NULL, and reworded a few sentences that I had to read twice.
Most of these errors have one form: the rewrite kept a rule and dropped its exception.
