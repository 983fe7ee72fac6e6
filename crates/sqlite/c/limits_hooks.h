/*
** What limits.patch calls, in src/limits.rs. The patch also makes the virtual machine call the
** progress handler between any two steps, and not only where it loops.
*/

/* Looking a path up in JSON of over this many bytes is worth reporting. */
#define TW_LONG_JSON 65536

_Bool twStops(i64);
_Bool twStopsCall(sqlite3_context*);
void twValueRefused(void);
