# Streams were refused needlessly after the fixes of cursors, keys and the balancer

An independent tester, which was a model, found these. None in the table was in 0.4.0. The cases are in `tests/cases/streams`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Silent clients kept their sockets at the balancer | The outer frontend waited two hours for the client's close | `timeout client-fin` |
| Every plain LSN was refused once a namesake was erased | The lake refused to say where it had ended | It says so, since an erasure keeps positions. The reply has no schema |
| A listener couldn't resume at another edge of a cut-off region | Only the catalog knows whether a name was reused | Each node learns ahead which databases are the first of their names |
| An idle database's listener was refused for an old key | The record at the cursor had expired, so every version was suspected | From cluster version 3, the lake gives the version of the state that the record left |
| Each insert after a failed upgrade ended the app's stream | Two rows might share the released key | The insert is sent, since loading again would give the same two rows |
| So did each update | A change has no old row, so it might have changed that key | The lake is asked for the old row, and the update is sent if its key is the same |
| That stream ended with `ERASED` | The old row's database had been erased | It ends with `PAST_RETENTION`, at which its consumer loads again |
| Under a reused name, a plain LSN was refused while the catalog was away | Only first names were learned ahead | So are the namesakes of up to 65,536 databases |

**Cost.** Each node reads the catalog once a second, for the next 2,000 databases that it has not looked at. An app's stream reads the lake again
for each database that updates rows under another key.

**Ruled out.** Taking any plain cursor while the catalog is away would lead a listener into a namesake again. Naming the database in
every id would break programs that take ids for LSNs.

**Not fixed.**

- A client still counts twice against HAProxy's `maxconn`. One `bind` has one order of protocols, so a single frontend would bring back
  either the browser's hang or Node's dropped replies. See `stop_balancer_takes_half_as_many_listeners`, which 0.4.0 passes with its own configuration.
  A `maxconn` in the shipped file would not mend it, since a client's four open files are what set the default.
- A plain cursor still needs the catalog if the node had yet to learn of its database, and the lake if its name was reused.
- A node that knows nothing of a name, and can't reach the catalog, gives an admin's or an app's token plain ids. If the name was reused, they are refused at the next resumption, and the listener reloads once.
  Naming the database when in doubt was weighed and not built. It would give such ids under names that were never reused, where programs of 0.4.0 take them for LSNs. `promise_listener_is_refused_the_id_that_it_was_given` is marked.
