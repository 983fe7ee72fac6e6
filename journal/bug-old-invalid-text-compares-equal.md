# Invalid text that 0.1.0 took in compares as equal (open)

Found by the testers and the review of 0.3.0. Cases: `wrong_text_of_old_release_falls_into_one_group`.

**Cause.** Only ingest marks a column as having such text.

**State.** No fix has been tried. It belongs in the lake's rewrite of old files. The case needs 0.1.0's program.
