# Publishing with another stage succeeded and changed nothing

- **Found by:** an independent tester, which was a model
- **How it showed:** `schema publish --stage bolt` of a version that was staged for others exited with 0, and `bolt` answered `NOT_YET`.
- **Cause:** A repeated publication was checked only for having a stage.
- **Fix:** Another stage is refused. The first may still be repeated once the rollout has been widened, so a deployment can run again.
- **Test:** `promise_publishing_with_another_stage_is_refused`.
