/*
** Hands src/clients.rs what it needs to give an older client the collations and unique keys that its
** version declared, and carries out the answers.
*/

/* Says whether the name was a mark, and no collation of the stored column's. */
static int twTakeCollation(Column *pCol, const char *zName){
  u8 marked = tidewater_marked_collation(zName);
  if( marked ) pCol->twCollation = marked;
  return marked;
}

/* The columns in a table's or an index's own definition have no cursor. */
static const char *twCollationOf(Parse *pParse, const Expr *p, Column *pCol){
  const char *z = pCol->twCollation==0 ? 0
      : tidewater_client_collation(pCol->twCollation, p->iTable<0, twGoesByNewest(pParse));
  return z ? z : sqlite3ColumnColl(pCol);
}

static int twFindMarkedColumn(Walker *pWalker, Expr *p){
  pWalker->eCode |= p->op==TK_COLUMN && p->iColumn>=0 && p->y.pTab->aCol[p->iColumn].twCollation;
  return WRC_Continue;
}

/* The planner would take a query's expression for the index's, which has another collation. */
static void twHideFromPlanner(Index *pIdx){
  Walker w;
  memset(&w, 0, sizeof(w));
  w.xExprCallback = twFindMarkedColumn;
  sqlite3WalkExpr(&w, pIdx->pPartIdxWhere);
  sqlite3WalkExprList(&w, pIdx->aColExpr);
  pIdx->bNoQuery = w.eCode;
}

/* Newer clients may have stored duplicates, so nothing may count on its being unique. */
static void twTakeFormerKey(Index *pIdx){
  if( !IsUniqueIndex(pIdx) || !tidewater_is_former_key(pIdx->zName) ) return;
  pIdx->twFormerKey = 1;
  pIdx->onError = OE_None;
  pIdx->uniqNotNull = 0;
}

static int twIsKeyHere(Parse *pParse, const Index *pIdx, int isUpdate, int onError, int isUpsert){
  return pIdx->twFormerKey && tidewater_resolves_conflicts(isUpdate, twGoesByNewest(pParse),
      isUpsert || onError==OE_Update, onError==OE_Ignore || onError==OE_Replace);
}

/* `pName` is null for a constraint. An index's name is followed by the rest of its statement. */
static void twTakeNewerKey(Parse *pParse, Index *pIdx, const Token *pName){
  if( !IsUniqueIndex(pIdx) || !pParse->db->init.busy ) return;
  if( pName ){
    pIdx->twNewerKey = tidewater_is_newer_key(pName->z, sqlite3Strlen30(pName->z));
  }else{
    Token *pMark = &pParse->u1.cr.constraintName;
    pIdx->twNewerKey = pMark->n && tidewater_is_newer_key(pMark->z, pMark->n);
    if( pIdx->twNewerKey ) pMark->n = 0;
  }
}

/* Fails the statement if several rows have the key at `regKey`, as nothing says which one it means. */
static void twRefuseDuplicates(Parse *pParse, Index *pIdx, int iCur, int regKey){
  Vdbe *v = pParse->pVdbe;
  int lblSingle = sqlite3VdbeMakeLabel(pParse);
  sqlite3VdbeAddOp4Int(v, OP_NoConflict, iCur, lblSingle, regKey, pIdx->nKeyCol);
  sqlite3VdbeAddOp4Int(v, OP_SeekGE, iCur, lblSingle, regKey, pIdx->nKeyCol);
  sqlite3VdbeAddOp2(v, OP_Next, iCur, sqlite3VdbeCurrentAddr(v)+2);
  sqlite3VdbeGoto(v, lblSingle);
  sqlite3VdbeAddOp4Int(v, OP_IdxGT, iCur, lblSingle, regKey, pIdx->nKeyCol);
  sqlite3MultiWrite(pParse);
  sqlite3UniqueConstraint(pParse, OE_Abort, pIdx);
  sqlite3VdbeResolveLabel(v, lblSingle);
}

/* A REPLACE looks for duplicates before any of its keys has deleted one. */
static void twCheckFormerKeys(Parse *pParse, Table *pTab, int iIdxCur, int regRow, int onError){
  Index *pIdx;
  int i;
  if( onError!=OE_Replace ) return;
  for(i=0, pIdx=pTab->pIndex; pIdx; pIdx=pIdx->pNext, i++){
    int lblNone;
    if( !twIsKeyHere(pParse, pIdx, 0, onError, 0) ) continue;
    lblNone = sqlite3VdbeMakeLabel(pParse);
    sqlite3TableAffinity(pParse->pVdbe, pTab, regRow+1);
    twRefuseDuplicates(pParse, pIdx, iIdxCur+i, twCodeKey(pParse, pIdx, regRow, lblNone));
    sqlite3VdbeResolveLabel(pParse->pVdbe, lblNone);
  }
}

/* Comes before a key is tested, and returns what to do about a conflict. A statement changes no row
** that its own version's keys don't single out. An insert jumps to `lblPassed` for a newer key, since
** its own keys may yet take the row that is in the way. */
static int twStartKeyCheck(
  Parse *pParse, Index *pIdx, int iCur, int regKey, int onError, int isUpdate,
  const Upsert *pClause, int lblPassed
){
  if( (onError!=OE_Replace && onError!=OE_Update) || twGoesByNewest(pParse) ) return onError;
  if( pIdx->twFormerKey ) twRefuseDuplicates(pParse, pIdx, iCur, regKey);
  if( !pIdx->twNewerKey || (pClause && pClause->pUpsertTarget) ) return onError;
  sqlite3MultiWrite(pParse);
  if( !isUpdate ) sqlite3VdbeGoto(pParse->pVdbe, lblPassed);
  return OE_Abort;
}

/* Tests the keys that an insert may have jumped over. */
static void twCheckNewerKeys(
  Parse *pParse, Table *pTab, int iIdxCur, const int *aRegIdx, int onError, const Upsert *pUpsert
){
  Vdbe *v = pParse->pVdbe;
  Index *pIdx;
  int i;
  for(i=0, pIdx=pTab->pIndex; pIdx; pIdx=pIdx->pNext, i++){
    int lblPassed;
    if( !pIdx->twNewerKey || twGoesByNewest(pParse) ) continue;
    if( !pUpsert && !twReplaces(onError, pIdx->onError) ) continue;
    lblPassed = sqlite3VdbeMakeLabel(pParse);
    if( pIdx->pPartIdxWhere ) sqlite3VdbeAddOp2(v, OP_IsNull, aRegIdx[i], lblPassed);
    sqlite3VdbeAddOp4Int(v, OP_NoConflict, iIdxCur+i, lblPassed, aRegIdx[i]+1, pIdx->nKeyCol);
    sqlite3UniqueConstraint(pParse, OE_Abort, pIdx);
    sqlite3VdbeResolveLabel(v, lblPassed);
  }
}

static int twIsHiddenKey(const FKey *pFKey){
  return tidewater_is_hidden(pFKey->pFrom->aCol[pFKey->aCol[0].iFrom].zCnName);
}

_Static_assert(OE_Ignore==4 && OE_Replace==5 && OE_Default==11, "src/clients.rs has these numbers");

static int twFires(Parse *pParse, const Trigger *pTrigger, int onError){
  const Upsert *p = pParse->twUpsert;
  return tidewater_fires(pTrigger->zName, twGoesByNewest(pParse), onError,
      p!=0, p && p->pUpsertTarget, p && p->isDoUpdate);
}
