/* Shows and resets what a connection remembers, for src/sharing.rs. */

void tidewater_set_changes(sqlite3 *db, i64 nChange, i64 nTotal){
  db->nChange = nChange;
  db->nTotalChange = nTotal;
}

void tidewater_loaded_schema(sqlite3 *db, int *pCookie, int *pGeneration){
  *pCookie = db->aDb[0].pSchema->schema_cookie;
  *pGeneration = db->aDb[0].pSchema->iGeneration;
}

void tidewater_reload_schema_on_rollback(sqlite3 *db){
  if( !db->autoCommit ) db->mDbFlags |= DBFLAG_SchemaChange;
}

int tidewater_has_opened_temp(sqlite3 *db){
  return db->aDb[1].pBt!=0;
}

static int twHoldsTable(const Op *aOp, int nOp){
  int i;
  for(i=0; i<nOp; i++){
    if( aOp[i].p4type==P4_VTAB || aOp[i].p4type==P4_TABLEREF ) return 1;
  }
  return 0;
}

/* pProgram lists the programs of all its triggers, however deep. */
int tidewater_uses_virtual_tables(Vdbe *p){
  SubProgram *pSub;
  for(pSub=p->pProgram; pSub; pSub=pSub->pNext){
    if( twHoldsTable(pSub->aOp, pSub->nOp) ) return 1;
  }
  return twHoldsTable(p->aOp, p->nOp);
}

int tidewater_close_virtual_tables(sqlite3 *db){
  Module *pFts5 = sqlite3HashFind(&db->aModule, "fts5");
  HashElem *p;
  int wasOpen = 0;
  for(p=sqliteHashFirst(&db->aDb[0].pSchema->tblHash); p; p=sqliteHashNext(p)){
    Table *pTab = sqliteHashData(p);
    if( IsVirtual(pTab) && pTab->u.vtab.p ){
      sqlite3VtabDisconnect(db, pTab);
      wasOpen = 1;
    }
  }
  ((Fts5Global*)pFts5->pAux)->iNextId = 0;
  return wasOpen;
}

int tidewater_create_tree(sqlite3 *db, int hasRowids, Pgno *pRoot){
  if( sqlite3_txn_state(db, "main")!=SQLITE_TXN_WRITE ) return SQLITE_MISUSE;
  return sqlite3BtreeCreateTable(db->aDb[0].pBt, pRoot, hasRowids ? BTREE_INTKEY : BTREE_BLOBKEY);
}
