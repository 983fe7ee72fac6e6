# The simulation's quick seeds missed a path by chance

**Found by** a whole run of CI at `3697e420`.

**How it showed.** All 200 seeds kept every promise, but none reached "a lost history under fast clocks", and the test demands that one does.

**Cause.** Few seeds have that ending, and a coin then decides. One generator makes all choices, so any change in the number of messages
tosses every coin again.

**Fix.** The 200 seeds run as before. While a path is missing, further seeds run too, up to 600, and each must keep every promise.
An independent reader noted that this is looser in one way: a path may now take 600 seeds to be reached.
