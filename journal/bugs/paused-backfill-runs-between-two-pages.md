# A paused backfill could run between two pages of versions

- **Found by:** a developer, which was a model, by reading
- **How it showed:** Only in a test of `App::for_group`. If a page ended at a version that was withdrawn in its stage, earlier backfills were
  open until the next page, though a later pause held them. So they were at a withdrawal, if the paused version was from before cluster version 3.
- **Cause:** A staged version's pause holds only that version. A withdrawal was not sent as paused, since an edge of 0.4.0 would stop short of it.
- **Fix:** Each is sent with a rollout that has no time, and so is no operator's. An edge holds earlier versions at either.
- **Not chosen:** Taking the stage away would have the lake show the withdrawn version to analysts.
- **Left:** An edge that still runs 0.4.0 holds nothing earlier at those two.
- **Test:** `a_pause_holds_across_a_version_that_was_withdrawn_in_its_stage`.
