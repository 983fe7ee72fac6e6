# Finding the hot workspace

## The problem

An operator could see that a region was busy, and not who made it so. The homes already count requests for
each database, for balancing, but they have no times and no statements.

## Choices

**Count at the front door, not at the home.** The home's core is the serial part of an edge, so anything
added there is paid under its lock. It also knows databases by id, and doesn't see the time that a request is
held or forwarded. The price is that a time can't be split into working and waiting.

**Sample, with a chance that grows with the time taken.** Three ways were weighed, and only the last was built.

| Way | Why not |
| --- | --- |
| Count every request in a table for each thread | It hashes every statement, and literals make each text new, so each would also have to be tokenised |
| One request in N | At 100,000 a second, it misses a statement that takes ten seconds once a minute |
| A ticket for each request and one more for each 5 ms, with odds that follow the load | |

A request that isn't picked costs a few floating-point operations on its thread's own data, and no clock
reading beyond the two that the latency histogram already took. The picked ones, about 100 a second for each
thread, are tokenised and added under one lock. That cost was reasoned, and not measured.

The choice is made when the request ends, so its text has to outlive the call. The router used to consume the
request, and now borrows it. It is noted on drop, since the slowest requests are those whose clients hang up.

**A batch is one entry.** Only the request's time is known. Giving that time to each of its statements would
show three innocent ones beside each slow one.

**Tables are cut back to the first hundred in three orders:** requests, mean time and total time. A heavy-hitter
sketch bounds the error for one order only. Ours has no such bound, but a name that is picked twice
between two cuts outlasts those that are picked once, and the tables begin again every ten seconds.

## Words in double quotes

SQLite reads `"Ann"` as a string if there is no such column, and ORMs put double quotes around every name. Telling
them apart takes the schema, which the front door doesn't have. The first rule listed the places where a value
usually stands, and hid a quoted word there. That showed `lower("Ann")` and `"Ann" = name`: a list of bad places
fails open. Now the list is of the places where the grammar allows only a name, and any other quoted word is
hidden. The price is that `SELECT "title"` reads as `SELECT ?`. ORMs mostly qualify the columns that they read, and those stay.
