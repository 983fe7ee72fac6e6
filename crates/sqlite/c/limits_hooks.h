/*
** What limits.patch calls, so that no statement can run for long unheard. The patch also makes the
** virtual machine call the progress handler between any two steps, and not only where it loops.
*/

/* Looking a path up in JSON of over this many bytes is worth reporting. */
#define TW_LONG_JSON 65536

/* Reports work, in steps of the virtual machine, and says whether the statement must stop. */
static int twStops(i64 nStep);

/* The same for a function that is about to be called, by the size of its arguments. */
static int twStopsCall(sqlite3_context*);

/* Reports that a running statement's virtual table was refused a value as too long to bind. FTS3
** and FTS4 don't look, and store NULL in its place. */
static void twValueRefused(void);
