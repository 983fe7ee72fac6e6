# A fork outside a stage said that no release had come

**Found by** an independent tester, which was a model, as a lead.

**How it showed.** `--without-release 2` was refused with "release 2 didn't come after that moment, and nor did any other".

**Cause.** The check knew only the last version that the fork's name may take.

**Fix.** The refusal says that the release is not rolled out to that name, and what to do. Going ahead would be wrong, as the fork would
run all of the release once the stage reached it. The first advice was to add the name to the stage, which takes only databases that exist.

**Test.** `wrong_fork_outside_a_stage_denies_its_release`, which also follows the advice.
