# Where the time goes

## The questions that need more machines

One 32-core machine carries about a twentieth of the peak, and its nodes share one disk. So it can't answer these:

1. Do the scripts work on separate machines, and how do their cores divide between Tidewater and the network? Six small machines answer that,
   and size the next run.
2. What gives way first at 2 million databases and 300,000 writes a second in 40 regions, and where does the time go there?
