/* SQLite with its patches applied, and then what their hooks call, which needs its internals. */

#include "patched.c"

#include "comparing.c"
#include "results.c"
#include "merging.c"
#include "keys.c"
#include "keeping.c"
#include "declared.c"
#include "limits.c"
#include "guards.c"
#include "sharing.c"
#include "text.c"
#include "loading.c"
#include "adoption.c"
#include "upgrading.c"
#include "rowids.c"
#include "stars.c"
