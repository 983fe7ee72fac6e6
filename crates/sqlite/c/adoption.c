/*
** Keeps a new parent row from adopting orphans that were stored before its transaction. SQLite counts
** the keys that a transaction breaks, so a child that turns up while that count is zero is one of those.
*/

/* The connection's list has each guarded parent's name, ending in a zero, and then one more zero. */
static int twGuardsParent(sqlite3 *db, const FKey *pFKey){
  const char *z = sqlite3_get_clientdata(db, "tidewater_parents");
  if( z==0 || sqlite3StrICmp(pFKey->zTo, pFKey->pFrom->zName)==0 ) return 0;
  while( *z && sqlite3StrICmp(z, pFKey->zTo)!=0 ) z += strlen(z)+1;
  return *z!=0;
}

int tidewater_guard_parents(sqlite3 *db, const char *zNames, int nBytes){
  char *zCopy = sqlite3_malloc(nBytes);
  if( zCopy==0 ) return SQLITE_NOMEM;
  memcpy(zCopy, zNames, nBytes);
  return sqlite3_set_clientdata(db, "tidewater_parents", zCopy, sqlite3_free);
}

/* Runs for each child of a new parent key. */
static void twRefuseAdoption(Parse *pParse, const FKey *pFKey){
  Vdbe *v = pParse->pVdbe;
  int addrOwed;
  sqlite3VdbeAddOp2(v, OP_FkIfZero, pFKey->isDeferred, sqlite3VdbeCurrentAddr(v)+2);
  addrOwed = sqlite3VdbeAddOp0(v, OP_Goto);
  sqlite3HaltConstraint(pParse, SQLITE_CONSTRAINT_FOREIGNKEY, OE_Abort, sqlite3MPrintf(pParse->db,
      "FOREIGN KEY constraint failed: this row of %s would inherit rows of %s that belonged to a "
      "dropped table: delete or change those that PRAGMA foreign_key_check lists",
      pFKey->zTo, pFKey->pFrom->zName), P4_DYNAMIC, 0);
  sqlite3VdbeJumpHere(v, addrOwed);
}

/* Only for the pre-update hook. */
i64 tidewater_picked_rowid(sqlite3 *db){
  return db->pPreUpdate->pCsr->twPickedRowid;
}
