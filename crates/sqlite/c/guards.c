/* The checks of guards.patch. */

/* These are in src/stack.rs and src/text.rs. */
uptr tidewater_stack_floor(void);
int tidewater_is_utf8(const char*);

/* Its last answer, or an address above any stack. The stack grows down. */
#define TW_NO_FLOOR (~(uptr)0 - TW_STEP_STACK)
static _Thread_local uptr twStackFloor = TW_NO_FLOOR;

void tidewater_forget_stack_floor(void){
  twStackFloor = TW_NO_FLOOR;
}

static int twIsTooDeep(sqlite3 *db, uptr nRoom){
  void (*xTooDeep)(void);
  uptr iHere = (uptr)__builtin_frame_address(0);
  if( iHere>=twStackFloor+nRoom ) return 0;
  twStackFloor = tidewater_stack_floor();
  if( iHere>=twStackFloor+nRoom ) return 0;
  xTooDeep = AtomicLoad(&twTooDeepHook);
  if( xTooDeep ) xTooDeep();
  sqlite3OomFault(db);
  return 1;
}

static int twIsUtf8(const char *z){
  return z==0 || tidewater_is_utf8(z);
}

static int twIsMadeOnUse(Module *pMod){
  return pMod->pModule==&pragmaVtabModule || pMod->pModule==&jsonEachModule;
}
