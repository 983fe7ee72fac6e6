# After a failed change of key, each new default ended the app's stream

- **Found by:** an independent tester, which was a model. It was in no release.
- **Cause:** A release that is held back restates the rows of the databases that are behind. Under another key, the stream sent inserts and updates, but refused restated rows.
- **Fix:** A restated row is sent as an insert is (`history/src/feed/keys.rs`). It has the released key's values and leaves no key, and loading again would give the same rows.
- **Test:** `stop_held_back_default_ends_the_apps_stream_after_a_failed_change_of_key`.
