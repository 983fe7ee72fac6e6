# One region, and a tenth of the peak, with several loops

## The questions that needed more machines

On one machine the edges share a disk that stalls, and a failed edge leaves its cores to the others. So it can't answer these:

1. What is a region's highest rate within 10 ms, with a disk for each edge? Do a kill and a restart stay within 30 ms at 60% of that? Three edges of
   eight cores, a lake and the generators answer that.
2. Do a region of 15 edges and the lake now come through the whole timetable, where they [failed before](where-the-time-goes.md)? That needs about 150 edges under load, which
   don't fit in 32 cores. A tenth of the peak is the smallest run that has such a region.
