# An erasure was silent about forks of 0.2.0

- **Found by:** an independent tester, which was a model.
- **How it showed:** Its preview listed none, as if there were none.
- **Cause:** Forks from before the catalog's table are known only from the audit trail, which 0.2.0 lacked and which
  expires.
- **Fix:** The preview says that forks may be missing, if the database may be from before the update.
- **Cost and limits:** It also says so of any deleted database in such a cluster.
- **Tests:** `leak_erasure_is_silent_about_forks_of_0_2_0`, which needs that release's binary.
