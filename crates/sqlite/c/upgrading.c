/*
** What an upgrade must keep as it renames and copies tables, and SQLite would not.
*/

/* A full-text table has a hidden column of its own name, as in `docs MATCH 'pump'`. Where ALTER TABLE
** doesn't test what it leaves, the views and triggers that use that column follow its renaming. */
static int twIsOwnColumn(Parse *pParse, Table *pTab, int iCol){
  return sqlite3WritableSchema(pParse->db) && IsVirtual(pTab) && iCol>=0
      && IsHiddenColumn(&pTab->aCol[iCol])
      && sqlite3StrICmp(pTab->aCol[iCol].zCnName, pTab->zName)==0;
}

static void twRenameOwnColumn(Parse *pParse, RenameCtx *p, Expr *pExpr){
  if( twIsOwnColumn(pParse, p->pTab, pExpr->iColumn) ) renameTokenFind(pParse, p, pExpr);
}

static void twRenameListedColumn(Parse *pParse, RenameCtx *p, IdList *pList){
  if( twIsOwnColumn(pParse, p->pTab, sqlite3ColumnIndex(p->pTab, p->pTab->zName)) ){
    renameColumnIdlistNames(pParse, p, pList, p->pTab->zName);
  }
}

/* A stored column that is computed nests another's JSON, which it knows by a subtype that no stored
** value has. So if it reads one that a copy gives, that formula is run too, for its subtype alone. */
static void twAwaitSubtypes(Parse *pParse, Table *pTab){
  Walker w;
  TwNeeds *p = pParse->db->twGivesStored ? twNoNeeds(pParse->db, pTab, &w) : 0;
  int i;
  if( p==0 ) return;
  for(i=0; i<pTab->nCol; i++){
    if( (pTab->aCol[i].colFlags & COLFLAG_STORED) && !twIsGiven(pParse, pTab, i) ) twNeedColumn(p, i);
  }
  twNeedSources(p, pTab, &w);
  for(i=0; i<pTab->nCol; i++){
    if( p->aIsNeeded[i] && twIsGiven(pParse, pTab, i) ) pTab->aCol[i].colFlags |= COLFLAG_NOTAVAIL;
  }
  sqlite3DbFree(pParse->db, p);
}

/* Says whether the column was given, and is now ready in `reg`. */
static int twTakeSubtype(Parse *pParse, Table *pTab, int iCol, int reg){
  int regComputed, regSubtype;
  if( !twIsGiven(pParse, pTab, iCol) ) return 0;
  regComputed = ++pParse->nMem;
  regSubtype = ++pParse->nMem;
  sqlite3ExprCodeGeneratedColumn(pParse, pTab, &pTab->aCol[iCol], regComputed);
  sqlite3VdbeAddOp2(pParse->pVdbe, OP_GetSubtype, regComputed, regSubtype);
  sqlite3VdbeAddOp2(pParse->pVdbe, OP_SetSubtype, regSubtype, reg);
  pTab->aCol[iCol].colFlags &= ~COLFLAG_NOTAVAIL;
  return 1;
}
