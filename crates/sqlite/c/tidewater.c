/* SQLite with its patches applied, and then what the build makes of src/sys/bindings.rs. */

#include "patched.c"
#include "shims.c"

/* The floor that src/stack.rs last gave, or an address above any stack. The stack grows down. Each
** allocation tests it, so the test is here, where it can be inlined. */
#define TW_NO_FLOOR (~(uptr)0 - TW_STEP_STACK)
static _Thread_local uptr twStackFloor = TW_NO_FLOOR;

void tidewater_forget_stack_floor(void){
  twStackFloor = TW_NO_FLOOR;
}

static int twIsTooDeep(sqlite3 *db, uptr nRoom){
  uptr iHere = (uptr)__builtin_frame_address(0);
  return iHere<twStackFloor+nRoom && twIsBelowFloor(db, iHere-nRoom, &twStackFloor);
}
