/*
** Rows that one connection has stored must load into another, whatever their schema would make of
** them by now. So a connection that is loading runs no more of the schema than its b-trees need,
** and no connection stores what only its own settings would compute.
*/

void tidewater_start_loading(sqlite3 *db){
  db->twIsLoading = 1;
}

/* The columns that a table's b-trees are computed from. */
typedef struct TwNeeds {
  int nFound;
  int usesLike;
  int *aFound;    /* In the order in which they were found */
  u8 *aIsNeeded;  /* By column */
} TwNeeds;

static void twNeedColumn(TwNeeds *p, int iCol){
  if( iCol<0 || p->aIsNeeded[iCol] ) return;
  p->aIsNeeded[iCol] = 1;
  p->aFound[p->nFound++] = iCol;
}

static int twNeedNode(Walker *pWalker, Expr *pExpr){
  TwNeeds *p = (TwNeeds*)pWalker->u.aiCol;
  if( pExpr->op==TK_COLUMN ) twNeedColumn(p, pExpr->iColumn);
  if( pExpr->op==TK_FUNCTION && sqlite3StrICmp(pExpr->u.zToken, "like")==0 ) p->usesLike = 1;
  return WRC_Continue;
}

static void twNeedIndex(Walker *pWalker, Index *pIdx){
  int i;
  for(i=0; i<pIdx->nKeyCol; i++) twNeedColumn((TwNeeds*)pWalker->u.aiCol, pIdx->aiColumn[i]);
  sqlite3WalkExprList(pWalker, pIdx->aColExpr);
  sqlite3WalkExpr(pWalker, pIdx->pPartIdxWhere);
}

/* An empty set, and a walker that adds to it. */
static TwNeeds *twNoNeeds(sqlite3 *db, Table *pTab, Walker *w){
  TwNeeds *p = sqlite3DbMallocZero(db, sizeof(*p) + pTab->nCol*(sizeof(int)+1));
  if( p==0 ) return 0;
  p->aFound = (int*)&p[1];
  p->aIsNeeded = (u8*)&p->aFound[pTab->nCol];
  memset(w, 0, sizeof(*w));
  w->xExprCallback = twNeedNode;
  w->u.aiCol = (int*)p;
  return p;
}

/* Adds all that the columns in the set are computed from. */
static void twNeedSources(TwNeeds *p, Table *pTab, Walker *w){
  int i;
  for(i=0; i<p->nFound; i++){
    Column *pCol = &pTab->aCol[p->aFound[i]];
    if( pCol->colFlags & COLFLAG_GENERATED ) sqlite3WalkExpr(w, sqlite3ColumnExpr(pTab, pCol));
  }
}

/* Of all the table's b-trees, or of just one index, which need not be on its list yet. The caller
** frees the result, which is null if there is no memory for it. */
static TwNeeds *twNeedsOf(sqlite3 *db, Table *pTab, Index *pOnly){
  Walker w;
  TwNeeds *p = twNoNeeds(db, pTab, &w);
  Index *pIdx;
  int i;
  if( p==0 ) return 0;
  if( pOnly ){
    twNeedIndex(&w, pOnly);
  }else{
    for(i=0; i<pTab->nCol; i++){
      if( pTab->aCol[i].colFlags & COLFLAG_STORED ) twNeedColumn(p, i);
    }
    for(pIdx=pTab->pIndex; pIdx; pIdx=pIdx->pNext) twNeedIndex(&w, pIdx);
  }
  twNeedSources(p, pTab, &w);
  return p;
}

void tidewater_give_stored(sqlite3 *db, int on){
  db->twGivesStored = on!=0;
}

#define twTakesStored(db) ((db)->twIsLoading || (db)->twGivesStored)

/* A load's INSERT may name a stored generated column, which then takes the value as given. */
static int twIsGiven(Parse *pParse, Table *pTab, int iCol){
  return twTakesStored(pParse->db) && (pTab->aCol[iCol].colFlags & COLFLAG_STORED)
      && pParse->twNamed && pParse->twNamed[iCol];
}

/* Marks as computed the generated columns that a load gives, and those that nothing stores. The
** latter hold a 0, which passes NOT NULL. They are computed after all for the sake of a CHECK. */
static void twSkipGenerated(Parse *pParse, Table *pTab, int iRegStore){
  TwNeeds *p = twTakesStored(pParse->db) ? twNeedsOf(pParse->db, pTab, 0) : 0;
  int i;
  if( p==0 ) return;
  for(i=0; i<pTab->nCol; i++){
    Column *pCol = &pTab->aCol[i];
    if( (pCol->colFlags & COLFLAG_VIRTUAL) && !p->aIsNeeded[i]
     && (pParse->db->flags & SQLITE_IgnoreChecks) ){
      int iReg = iRegStore + sqlite3TableColumnToStorage(pTab, i);
      sqlite3VdbeAddOp2(pParse->pVdbe, OP_Integer, 0, iReg);
    }else if( !twIsGiven(pParse, pTab, i) ){
      continue;
    }
    pCol->colFlags &= ~COLFLAG_NOTAVAIL;
  }
  sqlite3DbFree(pParse->db, p);
}

/* A load makes a virtual table's shadow tables itself. The constructor may look for other tables,
** which may come later or be gone. */
static int twSkipsConstructor(sqlite3 *db, Table *pTab){
  Module *pMod = db->twIsLoading ? sqlite3HashFind(&db->aModule, pTab->u.vtab.azArg[0]) : 0;
  return pMod && pMod->pModule->iVersion>=3 && pMod->pModule->xShadowName;
}

/* Text that spells -2^63 as a real is stored as that real, which a second conversion would make an
** integer. Every other value comes through its column's affinity twice as it does once. */
static int twStaysReal(Mem *pValue){
  return (pValue->flags & MEM_Real) && pValue->u.r==(double)SMALLEST_INT64
      && pValue->db && pValue->db->twIsLoading;
}

/* A value that a load computes has had no conversion yet, so that real becomes an integer after all. */
static void twConvertComputed(Parse *pParse, Column *pCol, int reg){
  Vdbe *v = pParse->pVdbe;
  int regLeast, addrOther;
  if( !pParse->db->twIsLoading ) return;
  if( pCol->affinity!=SQLITE_AFF_NUMERIC && pCol->affinity!=SQLITE_AFF_INTEGER ) return;
  regLeast = ++pParse->nMem;
  sqlite3VdbeAddInt64(v, regLeast, SMALLEST_INT64);
  addrOther = sqlite3VdbeAddOp3(v, OP_Ne, regLeast, 0, reg);
  sqlite3VdbeChangeP5(v, SQLITE_AFF_BLOB|SQLITE_JUMPIFNULL);
  sqlite3VdbeAddInt64(v, reg, SMALLEST_INT64);
  sqlite3VdbeJumpHere(v, addrOther);
}

/* SQLite converts a computed value once more as it stores it. */
static void twConvertStored(Parse *pParse, Table *pTab, int iRegStore){
  int i;
  for(i=0; pParse->db->twIsLoading && i<pTab->nCol; i++){
    if( (pTab->aCol[i].colFlags & COLFLAG_STORED)==0 || twIsGiven(pParse, pTab, i) ) continue;
    twConvertComputed(pParse, &pTab->aCol[i], iRegStore + sqlite3TableColumnToStorage(pTab, i));
  }
}

/* Up to 0.3.0, a STRICT table's rows could be given a new column's default of another type. */
static int twLoadsDefault(sqlite3 *db, Table *pTab, Column *pCol, Mem *pValue){
  sqlite3_value *pDefault = 0;
  int isDefault;
  if( !db->twIsLoading || !(db->flags & SQLITE_IgnoreChecks) ) return 0;
  if( pCol->colFlags & COLFLAG_GENERATED ) return 0;
  sqlite3ValueFromExpr(db, sqlite3ColumnExpr(pTab, pCol), ENC(db), pCol->affinity, &pDefault);
  isDefault = pDefault && sqlite3MemCompare(pDefault, pValue, 0)==0;
  sqlite3ValueFree(pDefault);
  return isDefault;
}

static int twFindSubtypeReader(Walker *pWalker, Expr *pExpr){
  FuncDef *pDef;
  int nArg;
  if( pExpr->op!=TK_FUNCTION ) return WRC_Continue;
  nArg = pExpr->x.pList ? pExpr->x.pList->nExpr : 0;
  pDef = sqlite3FindFunction((sqlite3*)pWalker->u.aiCol, pExpr->u.zToken, nArg, SQLITE_UTF8, 0);
  return pDef && (pDef->funcFlags & SQLITE_SUBTYPE) ? WRC_Abort : WRC_Continue;
}

/* An UPDATE computes every stored column again, and the row's values have lost their JSON subtypes
** by then. So one may change though its inputs don't, and its indexes must follow. */
static int twMayComeOutOtherwise(sqlite3 *db, Table *pTab, int iCol){
  Walker w;
  int i;
  if( (pTab->aCol[iCol].colFlags & COLFLAG_STORED)==0 ) return 0;
  memset(&w, 0, sizeof(w));
  w.xExprCallback = twFindSubtypeReader;
  w.u.aiCol = (int*)db;
  for(i=0; i<pTab->nCol; i++){
    Column *pCol = &pTab->aCol[i];
    if( (i==iCol || (pCol->colFlags & COLFLAG_VIRTUAL))
     && sqlite3WalkExpr(&w, sqlite3ColumnExpr(pTab, pCol))==WRC_Abort ) return 1;
  }
  return 0;
}

/* Every other connection would compute other values and index entries for the same rows. */
static void twRefuseOtherLike(Parse *pParse, Table *pTab, Index *pFilled){
  sqlite3 *db = pParse->db;
  FuncDef *pLike = sqlite3FindFunction(db, "like", 2, SQLITE_UTF8, 0);
  TwNeeds *p = pLike && (pLike->funcFlags & SQLITE_FUNC_CASE) ? twNeedsOf(db, pTab, pFilled) : 0;
  if( p==0 ) return;
  if( p->usesLike ){
    sqlite3ErrorMsg(pParse, "%s has a stored column or an index that uses LIKE, so it can't be "
        "written under PRAGMA case_sensitive_like: turn that off, or use GLOB", pTab->zName);
  }
  sqlite3DbFree(db, p);
}

/* Whether a record has lacked a column that was read from it, since this was last called. */
int tidewater_saw_short_record(sqlite3 *db){
  int saw = db->twSawShortRecord;
  db->twSawShortRecord = 0;
  return saw;
}
