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
| An edge that had served a new database still refused its listener after a cut, in 2 runs of 4 | The cut came before the next survey, up to a second later | A node surveys at once when it looks up a database that is newer than any it has met |
| Under a reused name, a stream that began while the catalog was away, or before `cluster finalize`, gave ids that were refused for its whole life | Their form was settled when it opened | Once the survey shows a namesake, the stream sends its cursor again with the database's id, and goes on so |
| An app's stream ended at a table's plain rename, if one of its columns' names had ever been reused | `NewNames::since` looked for the table only by its new name, so all its columns' names seemed new | It looks by id too. The table's own name is still checked. SQL's feed shares that code |

The last three rows' tests are `stop_listener_cannot_resume_in_a_cut_off_region`, the two of `promise_open_stream_keeps_plain_ids` and
`promise_apps_stream_ends_at_a_plain_rename_of_a_table`. Each failed before. `wrong_apps_stream_goes_on_at_a_rename_that_reuses_a_name` guards the refusals that must stay.

**Cost.** Each node reads the catalog once a second, or up to ten times while it meets new databases, for the next 2,000 that it has not looked at. An app's stream reads the lake again
for each database that updates rows under another key.

**Ruled out.** Taking any plain cursor while the catalog is away would lead a listener into a namesake again. Naming the database in
every id would break programs that take ids for LSNs.

**Not fixed.**

- A client still counts twice against HAProxy's `maxconn`. One `bind` has one order of protocols, so a single frontend would bring back
  either the browser's hang or Node's dropped replies. See `stop_balancer_takes_half_as_many_listeners`, which 0.4.0 passes with its own configuration.
  A `maxconn` in the shipped file would not mend it, since a client's four open files are what set the default.
- A release that both renames a table and gives a dropped column's name to a new one with a default still ends an app's stream, though the updates would do.

The rest is what telling namesakes apart costs. **It was not undone, because the old bug was worse:** a listener applied another database's changes to its rows, with no error.
Each of these is an error that the manual tells a listener how to handle.

- A plain cursor needs the catalog if the node has yet to learn of its database, as after a restart, and the lake if its name was reused. The node can't tell that run from one
  in which another region had the name before. A mend needs the home to store whether its name is new, or edges to ask each other, and both change a format.
  `stop_listener_cannot_resume_at_an_edge_that_restarted_while_cut_off` is marked.
- A stream that ends before its node has learned of a namesake, or before the update is finalized, leaves its listener with a plain id, and it reloads once. The earlier database's listener sends the same request.
  Naming the database when in doubt was weighed and not built. It would give such ids under names that were never reused, where programs of 0.4.0 take them for LSNs. `promise_listener_is_refused_the_id_that_it_was_given` is marked.
- Every plain LSN is refused if a namesake was written off. Its listeners may have heard any number of records that reached no other node, so no LSN is safely past its end.
  The refusal gives the id that would be taken. `stop_plain_lsn_is_refused_for_good_once_a_namesake_is_written_off` is marked.
