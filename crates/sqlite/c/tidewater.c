/* SQLite with hooks.patch applied, and then what its hooks call, which needs its internals. */

#include "patched.c"

#include "comparing.c"
#include "results.c"
#include "merging.c"
#include "keys.c"
#include "keeping.c"
