# A pause between two tries of an upgrade failed it

- **Found by:** An independent tester, which was a model. 0.4.0 has it too.
- **How it showed:** `schema status` listed "there is no version 3", and clients of version 2, which no pause held, got `CONFLICT` for as long as the pause lasted.
- **Cause:** A try that needs more memory runs again towards its old target, but with the app as the pause has cut it. The engine's refusal was noted as the upgrade's failure.
- **Fix:** A try whose target is now past the app's newest open version is given up, and the sweep chooses a new target.
- **Test:** `stop_pause_during_an_upgrade_fails_it_and_refuses_an_earlier_version`. It rests on timing, so CI leaves it out.
