/*
** Where no statement's text can be rewritten, these give a client what its own version declared.
*/

/* A value that a foreign key's action writes, as the client's type for the column would store it. */
static Expr *twAsStored(Parse *pParse, Expr *p, const Column *pCol){
  char type = pCol->twKeyAs ? twTypeOf(pCol, 0) : 0;
  if( p && type==SQLITE_AFF_REAL ) return twEnclose(pParse, p, TK_CAST, TW_STORED_REAL);
  return twView(pParse, p, type);
}

/* The same for what an UPDATE of a view hands its triggers. */
static void twConvertForView(Parse *pParse, Table *pTab, const int *aXRef, int regNew){
  int i;
  for(i=0; IsView(pTab) && i<pTab->nCol; i++){
    char type = pTab->aCol[i].twKeyAs ? twTypeOf(&pTab->aCol[i], 0) : 0;
    if( type && aXRef[i]>=0 ){
      sqlite3VdbeAddOp3(pParse->pVdbe, OP_Cast, regNew+i, type,
                        type==SQLITE_AFF_REAL ? TW_ROUNDS : type);
    }
  }
}

static void twCloseScratch(sqlite3 *db, void *pScratch){
  UNUSED_PARAMETER(db);
  sqlite3_close(pScratch);
}

/* Each declaration is a name after one byte of kind, and then SQL, both ending in a zero. */
static const char *twAfter(const char *z){
  return z+strlen(z)+1;
}

/* The table or view that `PRAGMA table_info` describes. If the connection has declarations, that is
** one in a scratch database, which lasts as long as the parser. */
static Table *twAsDeclared(Parse *pParse, Table *pTab){
  const char *zAll = sqlite3_get_clientdata(pParse->db, "tidewater_declared"), *zOwn = zAll, *z;
  sqlite3 *pScratch = 0;
  Table *pDeclared = 0;
  char *zRead;
  int rc;
  if( zAll==0 || pTab==0 || IsVirtual(pTab) ) return pTab;
  while( *zOwn && sqlite3StrICmp(zOwn+1, pTab->zName)!=0 ) zOwn = twAfter(twAfter(zOwn));
  if( *zOwn==0 ) return pTab;
  rc = sqlite3_open(":memory:", &pScratch);
  if( sqlite3ParserAddCleanup(pParse, twCloseScratch, pScratch)==0 ) rc = SQLITE_NOMEM;
  for(z=zAll; *z && rc==SQLITE_OK; z=twAfter(twAfter(z))){
    if( z==zOwn || *zOwn=='v' ) rc = sqlite3_exec(pScratch, twAfter(z), 0, 0, 0);
  }
  if( rc==SQLITE_OK ){
    /* A view has no columns until it is first read. */
    zRead = sqlite3_mprintf("SELECT * FROM \"%w\" LIMIT 0", pTab->zName);
    rc = zRead ? sqlite3_exec(pScratch, zRead, 0, 0, 0) : SQLITE_NOMEM;
    sqlite3_free(zRead);
  }
  if( rc==SQLITE_OK ){
    sqlite3_mutex_enter(pScratch->mutex);
    pDeclared = sqlite3FindTable(pScratch, pTab->zName, 0);
    sqlite3_mutex_leave(pScratch->mutex);
  }
  if( rc==SQLITE_NOMEM ) sqlite3OomFault(pParse->db);
  return pDeclared && pDeclared->nCol>0 ? pDeclared : pTab;
}
