# A starved edge added no thread, and a wider stage had no warm-up

Found in [the run of the whole peak](../whole-peak.md). **Tests:** `a_standing_queue_gets_threads_however_little_of_a_core_each_has` and `a_wider_stage_is_warmed_up_for_the_databases_that_it_adds`.

**Causes.** A queue didn't count if its thread got under 35% of a core. And any version with a rollout skipped the warm-up, lest it run on databases outside the stage.

**Fix.** A queue that stands for 1.6 s always adds a thread. The warm-up runs on the busy databases that a stage adds. Pauses and withdrawals still never wait.

**Cost.** Under a hard cap on CPU the further threads gain nothing. A stage can take 3 s longer to begin. Neither fix was measured at the peak's size.
