# A rolling restart left one write's outcome unknown (open)

**Found by** a whole run of CI at `1cf422fa`, beside builds that kept the load of 32 cores near 100.

**How it showed.** In `a_rolling_restart_fails_no_request_and_a_kill_loses_or_doubles_none`, a `COMMIT` got "the home lost its majority" while
the second edge stopped.

**Cause.** Not known. A deposed leader says that after 2 s with no new leader, which a starved election could take. The test then passed 18 times
of 18, six at once, which clears nothing. It is unchanged, and it was not tried on 0.4.0 under the same load.
