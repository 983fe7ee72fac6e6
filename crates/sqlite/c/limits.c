/* Passes the reports of limits.patch to the engine, which decides everything. */

static int (*twStopsHook)(i64);
static void (*twRefusedHook)(void);
static void (*twTooDeepHook)(void);

void tidewater_set_limit_hooks(int (*xStops)(i64), void (*xRefused)(void), void (*xTooDeep)(void)){
  AtomicStore(&twTooDeepHook, xTooDeep);
  AtomicStore(&twStopsHook, xStops);
  AtomicStore(&twRefusedHook, xRefused);
}

static int twStops(i64 nStep){
  int (*xStops)(i64) = AtomicLoad(&twStopsHook);
  return xStops && xStops(nStep);
}

/* A function may go over its longest argument once for each of the others. */
static int twStopsCall(sqlite3_context *pCtx){
  i64 nLongest = 0;
  int i;
  for(i=0; i<pCtx->argc; i++){
    Mem *pArg = pCtx->argv[i];
    if( (pArg->flags & (MEM_Str|MEM_Blob)) && pArg->n>nLongest ) nLongest = pArg->n;
  }
  return nLongest>256 && twStops(nLongest*pCtx->argc/16);
}

static void twValueRefused(void){
  void (*xRefused)(void) = AtomicLoad(&twRefusedHook);
  if( xRefused ) xRefused();
}

/* SQLite has no public way to say that a function is a LIKE, whose prefix an index can serve. */
void tidewater_plan_as_like(sqlite3 *db, const char *zName, int nArg, int noCase){
  FuncDef *pDef = sqlite3FindFunction(db, zName, nArg, SQLITE_UTF8, 0);
  pDef->funcFlags |= SQLITE_FUNC_LIKE | (noCase ? 0 : SQLITE_FUNC_CASE);
}

/* Turns journals.patch on or off. */
void tidewater_journal_statements(sqlite3 *db, int on){
  db->twJournals = on!=0;
}
