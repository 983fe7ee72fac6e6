/*
** A REPLACE keeps the columns that its writer doesn't know. Before the new row is checked, this
** seeks the row that it will replace, by the very keys that SQLite is about to test.
*/

/* How many names at the end of an insert's list are columns to keep. */
static int twCountKept(IdList *pList){
  int n = 0;
  for(; n<pList->nId; n++){
    /* A copy of a trigger's list lacks the names that there was no memory for. */
    const char *zName = pList->a[pList->nId-1-n].zName;
    if( zName==0 || strncmp(zName, TW_KEEP, sizeof(TW_KEEP)-1)!=0 ) break;
  }
  return n;
}

/* The column that the i-th of those names stands for, or a negative number. */
static int twKeptColumn(Table *pTab, IdList *pList, int i){
  int iCol = sqlite3ColumnIndex(pTab, pList->a[pList->nId+i].zName + sizeof(TW_KEEP)-1);
  return iCol<0 || (pTab->aCol[iCol].colFlags & COLFLAG_GENERATED) ? -1 : iCol;
}

static int twReplaces(int onError, int constraintSays){
  return (onError==OE_Default ? constraintSays : onError)==OE_Replace;
}

/* A REPLACE gives a NOT NULL column its default for a NULL, and that may be part of a key. */
static void twReplaceNulls(Parse *pParse, Table *pTab, int regRow, int onError){
  int i;
  for(i=0; i<pTab->nCol; i++){
    Column *pCol = &pTab->aCol[i];
    int reg = regRow+1+sqlite3TableColumnToStorage(pTab, i), addrGiven;
    if( !pCol->notNull || !pCol->iDflt || (pCol->colFlags & COLFLAG_GENERATED) ) continue;
    if( i==pTab->iPKey || !twReplaces(onError, pCol->notNull) ) continue;
    addrGiven = sqlite3VdbeAddOp1(pParse->pVdbe, OP_NotNull, reg);
    sqlite3ExprCodeCopy(pParse, sqlite3ColumnExpr(pTab, pCol), reg);
    sqlite3VdbeJumpHere(pParse->pVdbe, addrGiven);
  }
}

/* Works out the new row's key in an index, and returns its first register. Jumps if it has none. */
static int twCodeKey(Parse *pParse, Index *pIdx, int regRow, int lblNone){
  Vdbe *v = pParse->pVdbe;
  Table *pTab = pIdx->pTable;
  int i, regKey = pParse->nMem+1;
  pParse->nMem += pIdx->nColumn;
  pParse->iSelfTab = -(regRow+1);
  if( pIdx->pPartIdxWhere ){
    sqlite3ExprIfFalseDup(pParse, pIdx->pPartIdxWhere, lblNone, SQLITE_JUMPIFNULL);
  }
  for(i=0; i<pIdx->nKeyCol; i++){
    int iCol = pIdx->aiColumn[i];
    if( iCol==XN_EXPR ){
      sqlite3ExprCodeCopy(pParse, pIdx->aColExpr->a[i].pExpr, regKey+i);
    }else if( iCol==XN_ROWID || iCol==pTab->iPKey ){
      sqlite3VdbeAddOp2(v, OP_Copy, regRow, regKey+i);
    }else{
      sqlite3VdbeAddOp2(v, OP_Copy, regRow+1+sqlite3TableColumnToStorage(pTab, iCol), regKey+i);
    }
  }
  pParse->iSelfTab = 0;
  return regKey;
}

/* Moves the table's cursor to the row that has the new row's key in an index, or jumps. */
static void twSeekByIndex(
  Parse *pParse, Index *pIdx, int iDataCur, int iIdxCur, int regRow, int lblNone
){
  Vdbe *v = pParse->pVdbe;
  Table *pTab = pIdx->pTable;
  Index *pPk = HasRowid(pTab) ? 0 : sqlite3PrimaryKeyIndex(pTab);
  int i, regKey = twCodeKey(pParse, pIdx, regRow, lblNone);
  sqlite3VdbeAddOp4Int(v, OP_NoConflict, iIdxCur, lblNone, regKey, pIdx->nKeyCol);
  if( pPk==0 ){
    sqlite3VdbeAddOp2(v, OP_IdxRowid, iIdxCur, regKey);
    sqlite3VdbeAddOp3(v, OP_NotExists, iDataCur, lblNone, regKey);
  }else if( pPk!=pIdx ){
    for(i=0; i<pPk->nKeyCol; i++){
      int iField = sqlite3TableColumnToIndex(pIdx, pPk->aiColumn[i]);
      sqlite3VdbeAddOp3(v, OP_Column, iIdxCur, iField, regKey+i);
    }
    sqlite3VdbeAddOp4Int(v, OP_NotFound, iDataCur, lblNone, regKey, pPk->nKeyCol);
  }
}

/* Fills the kept columns of the new row at `regRow`. If it replaces several rows, they come from
** the one that has its primary key, and otherwise from the first that an index finds. */
static void twKeep(
  Parse *pParse,
  Table *pTab,
  IdList *pList,    /* The kept names lie just past its end */
  int nKept,
  int iDataCur,
  int iIdxCur,
  int regRow,       /* The rowid, and then the columns */
  int givesRowid,
  int onError
){
  Vdbe *v = pParse->pVdbe;
  int lblFound, lblDone, i, iCol, wantsPrimary;
  Index *pIdx;
  if( nKept==0 || !IsOrdinaryTable(pTab) ) return;
  if( onError!=OE_Default && onError!=OE_Replace ) return;
  lblFound = sqlite3VdbeMakeLabel(pParse);
  lblDone = sqlite3VdbeMakeLabel(pParse);

  /* SQLite works defaults out only once, and the last row may have overwritten them. */
  for(i=0; i<nKept; i++){
    if( (iCol = twKeptColumn(pTab, pList, i))<0 || iCol==pTab->iPKey ) continue;
    sqlite3ExprCodeCopy(pParse, sqlite3ColumnExpr(pTab, &pTab->aCol[iCol]),
                        regRow+1+sqlite3TableColumnToStorage(pTab, iCol));
  }
  if( pTab->tabFlags & TF_HasGenerated ) sqlite3ComputeGeneratedColumns(pParse, regRow+1, pTab);
  sqlite3TableAffinity(v, pTab, regRow+1);

  if( givesRowid && twReplaces(onError, pTab->keyConf) ){
    int addrNone = sqlite3VdbeAddOp3(v, OP_NotExists, iDataCur, 0, regRow);
    sqlite3VdbeGoto(v, lblFound);
    sqlite3VdbeJumpHere(v, addrNone);
  }
  for(wantsPrimary=1; wantsPrimary>=0; wantsPrimary--){
    for(i=0, pIdx=pTab->pIndex; pIdx; pIdx=pIdx->pNext, i++){
      int lblNone;
      if( IsPrimaryKeyIndex(pIdx)!=wantsPrimary ) continue;
      if( !IsUniqueIndex(pIdx) && !twIsKeyHere(pParse, pIdx, 0, onError, 0) ) continue;
      if( !twReplaces(onError, pIdx->onError) ) continue;
      lblNone = sqlite3VdbeMakeLabel(pParse);
      twSeekByIndex(pParse, pIdx, iDataCur, iIdxCur+i, regRow, lblNone);
      sqlite3VdbeGoto(v, lblFound);
      sqlite3VdbeResolveLabel(v, lblNone);
    }
  }
  sqlite3VdbeGoto(v, lblDone);

  sqlite3VdbeResolveLabel(v, lblFound);
  for(i=0; i<nKept; i++){
    if( (iCol = twKeptColumn(pTab, pList, i))<0 ) continue;
    sqlite3ExprCodeGetColumnOfTable(v, pTab, iDataCur, iCol,
        iCol==pTab->iPKey ? regRow : regRow+1+sqlite3TableColumnToStorage(pTab, iCol));
  }
  if( pTab->tabFlags & TF_HasGenerated ) sqlite3ComputeGeneratedColumns(pParse, regRow+1, pTab);
  sqlite3VdbeResolveLabel(v, lblDone);
}
