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

/* Whether every text that a column's formula gives is JSON. */
static int twIsAlwaysJson(Table *pTab, int iCol){
  static const char *const azBuilders[] = {
    "json", "json_array", "json_array_insert", "json_insert", "json_object", "json_patch",
    "json_quote", "json_remove", "json_replace", "json_set", "->", 0
  };
  return twIsCallOf(sqlite3ColumnExpr(pTab, &pTab->aCol[iCol]), azBuilders);
}

/* Whether a generated column that the copy doesn't give can tell JSON from text. */
static int twReadsSubtypes(Parse *pParse, Table *pTab){
  Walker w;
  int i;
  memset(&w, 0, sizeof(w));
  w.xExprCallback = twFindSubtypeReader;
  w.u.aiCol = (int*)pParse->db;
  for(i=0; i<pTab->nCol; i++){
    if( (pTab->aCol[i].colFlags & COLFLAG_GENERATED) && !twIsGiven(pParse, pTab, i)
     && sqlite3WalkExpr(&w, sqlite3ColumnExpr(pTab, &pTab->aCol[i]))==WRC_Abort ) return 1;
  }
  return 0;
}

/* A stored column that is computed nests another's JSON, which it knows by a subtype that no stored
** value has. So one that it reads, and that a copy gives, needs its subtype again. That may take
** running its formula, which can fail now that the JSON in its row is plain text. */
static void twAwaitSubtypes(Parse *pParse, Table *pTab){
  Walker w;
  int i, isWanted = pParse->db->twGivesStored && twReadsSubtypes(pParse, pTab);
  TwNeeds *p = isWanted ? twNoNeeds(pParse->db, pTab, &w) : 0;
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
  int regSubtype;
  if( !twIsGiven(pParse, pTab, iCol) ) return 0;
  regSubtype = ++pParse->nMem;
  if( twIsAlwaysJson(pTab, iCol) ){
    sqlite3VdbeAddOp2(pParse->pVdbe, OP_Integer, JSON_SUBTYPE, regSubtype);
  }else{
    int regComputed = ++pParse->nMem;
    sqlite3ExprCodeGeneratedColumn(pParse, pTab, &pTab->aCol[iCol], regComputed);
    sqlite3VdbeAddOp2(pParse->pVdbe, OP_GetSubtype, regComputed, regSubtype);
  }
  sqlite3VdbeAddOp2(pParse->pVdbe, OP_IsNull, reg, sqlite3VdbeCurrentAddr(pParse->pVdbe)+2);
  sqlite3VdbeAddOp2(pParse->pVdbe, OP_SetSubtype, regSubtype, reg);
  pTab->aCol[iCol].colFlags &= ~COLFLAG_NOTAVAIL;
  return 1;
}
