/*
** A result that only repeats a retyped column stays as written. If it is a subquery's, it is retyped
** in its turn, and if duplicates are removed, the keys that tell them convert. A result that may also
** have other values can't be converted afterwards without those, so it gets its views at once.
*/

/* The retyped column that a result repeats, if it does. */
static const Column *twRepeated(Expr *p){
  while( p->op==TK_COLLATE || p->op==TK_IF_NULL_ROW || (p->op==TK_SELECT && !p->x.pSelect->pPrior) ){
    p = p->op==TK_SELECT ? p->x.pSelect->pEList->a[0].pExpr : p->pLeft;
  }
  return twRetyped(p);
}

static int twRepeatsAny(ExprList *pList){
  int i;
  for(i=0; pList && i<pList->nExpr; i++){
    if( twRepeated(pList->a[i].pExpr) ) return 1;
  }
  return 0;
}

/* The i-th result of the first arm in which that repeats a retyped column, if there is one. */
static Expr *twFirstRepeat(Select *p, int i){
  Expr *pFound = 0;
  for(; p; p=p->pPrior){
    if( twRepeated(p->pEList->a[i].pExpr) ) pFound = p->pEList->a[i].pExpr;
  }
  return pFound;
}

/* Has a field of a key convert, if `p` fills it with a retyped column's values. */
static void twMarkField(Parse *pParse, KeyInfo *pKey, int iField, Expr *p){
  const Column *pCol = p && pParse->db->twHasRetyped ? twRepeated(p) : 0;
  if( pCol ){
    pKey->aSortFlags[iField] |= twKeyFlag(twGoesByNewest(pParse) ? pCol->twKeyAs : pCol->twCompareAs);
    pKey->aSortFlags[0] |= TW_KEY_CONVERTS;
  }
}

static void twViewComputed(Walker *pWalker, ExprList *pList){
  int i;
  for(i=0; pList && i<pList->nExpr; i++){
    if( !twRepeated(pList->a[i].pExpr) ) twViewOperand(pWalker, &pList->a[i].pExpr);
  }
}

/* A result that is viewed keeps its name. */
static void twViewResult(Walker *pWalker, struct ExprList_item *pItem){
  const Column *pCol = twRetyped(pItem->pExpr);
  if( pCol && pItem->fg.eEName==ENAME_SPAN ){
    sqlite3DbFree(pWalker->pParse->db, pItem->zEName);
    pItem->zEName = sqlite3DbStrDup(pWalker->pParse->db, pCol->zCnName);
  }
  twViewOperand(pWalker, &pItem->pExpr);
}

/* Whether a view of this type is right for every value of `p`. */
static int twAgrees(Expr *p, char type, int byNewest){
  const Column *pCol = twRepeated(p);
  char aff = sqlite3ExprAffinity(p);
  if( pCol ) return twTypeOf(pCol, byNewest)==type;
  if( p->op==TK_NULL ) return 1;
  if( p->op==TK_STRING ) return type==SQLITE_AFF_TEXT;
  if( p->op==TK_INTEGER ) return type==SQLITE_AFF_NUMERIC;
  return p->op==TK_COLUMN && (aff==SQLITE_AFF_INTEGER ? SQLITE_AFF_NUMERIC : aff)==type;
}

static int twIsSource(const Table *pTab){
  return pTab && pTab->zName && strncmp(pTab->zName, TW_SOURCE, sizeof(TW_SOURCE)-1)==0;
}

/* A subquery gives all its values the affinity of its first arm. The source of a write doesn't. */
static void twDropAffinities(Table *pTab){
  int i;
  for(i=0; i<pTab->nCol; i++) pTab->aCol[i].affinity = SQLITE_AFF_BLOB;
}

/* Makes a subquery's i-th column retyped, or else gives its arms their views. */
static void twDescribeSubqueryColumn(Parse *pParse, Table *pTab, Select *p, int i){
  Walker walker;
  Expr *pRepeat;
  const Column *pFound;
  Select *pArm;
  if( !twStartWalk(&walker, pParse) ) return;
  if( twIsSource(pTab) ) return;
  while( p->pNext ) p = p->pNext;
  pRepeat = twFirstRepeat(p, i);
  pFound = pRepeat ? twRepeated(pRepeat) : 0;
  for(pArm=p; pFound && pArm; pArm=pArm->pPrior){
    Expr *pResult = pArm->pEList->a[i].pExpr;
    int isItself = pResult->op==TK_COLUMN && pResult->y.pTab==pTab && pResult->iColumn==i;
    if( !isItself && !twAgrees(pResult, twTypeOf(pFound, walker.eCode), walker.eCode) ) pFound = 0;
  }
  if( pFound ){
    twRetype(&pTab->aCol[i], twTypeOf(pFound, 0), twTypeOf(pFound, 1));
  }else{
    for(pArm=p; pArm; pArm=pArm->pPrior) twViewResult(&walker, &pArm->pEList->a[i]);
  }
}

/* A view's columns were described from another copy of its query, so this one lacks their views. */
static void twViewStoredQuery(Walker *pWalker, Table *pTab, Select *p){
  int i;
  for(; p; p=p->pPrior){
    for(i=0; i<pTab->nCol && i<p->pEList->nExpr; i++){
      if( pTab->aCol[i].twKeyAs==0 ) twViewResult(pWalker, &p->pEList->a[i]);
    }
  }
}

/* A compound can only be sorted by its result columns, so it must become a subquery. */
static int twSortsCompoundOutside(Parse *pParse){
  return pParse->db->twHasRetyped && !IN_RENAME_OBJECT;
}

/* A subquery whose first arm is REAL makes reals of the other arms' integers. A compound that
** became one just to be sorted must not. */
static void twPassThrough(SrcList *pSrc){
  Table *pTab = pSrc->nSrc==1 && pSrc->a[0].fg.isSubquery ? pSrc->a[0].pSTab : 0;
  int i;
  for(i=0; pTab && i<pTab->nCol; i++) pTab->aCol[i].twPassesThrough = 1;
}

/* A recursive compound is sorted by a queue, whose keys can convert as an index's do. */
static void twViewQueue(Walker *pWalker, Select *p){
  ExprList *pOrder = p->pOrderBy;
  int i;
  for(i=0; pOrder && i<pOrder->nExpr; i++){
    int iResult = pOrder->a[i].u.x.iOrderByCol-1;
    Expr *pRepeat = iResult<0 ? 0 : twFirstRepeat(p, iResult);
    if( pRepeat ){
      const Column *pCol = twRepeated(pRepeat);
      pOrder->a[i].fg.sortFlags |= twKeyFlag(pWalker->eCode ? pCol->twKeyAs : pCol->twCompareAs);
      pOrder->a[0].fg.sortFlags |= TW_KEY_CONVERTS;
    }
  }
}

/* For the results of one SELECT, and of those that it reads. */
static void twViewResultsOf(Walker *pWalker, Select *p){
  int i;
  if( p->selFlags & SF_Converted ) twPassThrough(p->pSrc);
  if( p->selFlags & SF_Recursive ) twViewQueue(pWalker, p);
  if( p->selFlags & SF_Distinct ) twViewComputed(pWalker, p->pEList);
  for(i=0; i<p->pSrc->nSrc; i++){
    SrcItem *pItem = &p->pSrc->a[i];
    if( pItem->fg.isSubquery && pItem->pSTab && !(pItem->pSTab->tabFlags & TF_Ephemeral) ){
      twViewStoredQuery(pWalker, pItem->pSTab, pItem->u4.pSubq->pSelect);
    }else if( pItem->fg.isSubquery && twIsSource(pItem->pSTab) ){
      twDropAffinities(pItem->pSTab);
    }
  }
}
