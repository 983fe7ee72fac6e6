# The whole peak

## The questions that need more machines

One machine of 32 cores carries about a twentieth of the peak, on one disk, and can't lose the power of one node. So it can't answer these:

1. How many cores and how much disk does a host need for an edge at 2,000 writes a second, through ten minutes of releases, when its network runs on its own cores?
   One region of three edges is the smallest cluster that answers that, and it sizes the next.
2. Are 2 million databases and 300,000 writes a second in 40 regions now carried through the whole timetable, with power cuts and the audit?
   [The first try](where-the-time-goes.md) failed in regions of 15 or more full edges, and its lake stopped. [A tenth](peak-again.md#what-it-doesnt-show) met neither of those,
   so no smaller share answers this.
