/*
** UNION, INTERSECT and EXCEPT merge their arms in the order of their results, so those are viewed.
** While it is merged, a row is twice as long: the second half has the values as they were written,
** or NULL where nothing was viewed. The outermost merge puts them back.
*/

/* In the sortFlags of each result of the second half. */
#define TW_CARRIED 0x20

static int twComparedColumns(Select *p){
  int n = p->pEList->nExpr;
  return (p->pEList->a[n-1].fg.sortFlags & TW_CARRIED) ? n/2 : n;
}

/* Returns whether it made the rows longer, which it does once for a whole compound. */
static int twCarryWritten(Parse *pParse, Select *p){
  sqlite3 *db = pParse->db;
  int i, n = p->pEList->nExpr, compares = 0, repeats = 0;
  Walker walker;
  Select *pArm;
  if( !twStartWalk(&walker, pParse) || twComparedColumns(p)<n ) return 0;
  for(pArm=p; pArm; pArm=pArm->pPrior){
    compares |= pArm->pPrior && pArm->op!=TK_ALL;
    repeats |= twRepeatsAny(pArm->pEList);
  }
  for(pArm=p; compares && pArm; pArm=pArm->pPrior){
    for(i=0; pArm->pEList && i<n; i++){
      Expr *pResult = pArm->pEList->a[i].pExpr;
      Expr *pWritten = !repeats ? 0 :
          twRepeated(pResult) ? sqlite3ExprDup(db, pResult, 0) : sqlite3Expr(db, TK_NULL, 0);
      twViewOperand(&walker, &pArm->pEList->a[i].pExpr);
      if( pWritten==0 ) continue;
      if( pArm->pEList->nAlloc==pArm->pEList->nExpr ){
        /* An append that has no memory would free the list, which the caller goes on to read. */
        ExprList *pGrown = sqlite3DbRealloc(db, pArm->pEList, SZ_EXPRLIST(2*n));
        if( pGrown==0 ){
          sqlite3ExprDelete(db, pWritten);
          continue;
        }
        pGrown->nAlloc = 2*n;
        pArm->pEList = pGrown;
      }
      pArm->pEList = sqlite3ExprListAppend(pParse, pArm->pEList, pWritten);
      if( pArm->pEList ) pArm->pEList->a[pArm->pEList->nExpr-1].fg.sortFlags = TW_CARRIED;
    }
  }
  return compares && repeats;
}

/* `pIn` is a row that has passed the merge. Only the outermost one asks for half of it. */
static void twGiveWritten(Vdbe *v, Select *p, SelectDest *pIn){
  int i, n = pIn->nSdst;
  for(i=0; n<p->pEList->nExpr && i<n; i++){
    int addrNone = sqlite3VdbeAddOp1(v, OP_IsNull, pIn->iSdst+n+i);
    sqlite3VdbeAddOp2(v, OP_Copy, pIn->iSdst+n+i, pIn->iSdst+i);
    sqlite3VdbeJumpHere(v, addrNone);
  }
}

static void twDropWritten(Parse *pParse, Select *p){
  for(; p && !pParse->db->mallocFailed; p=p->pPrior){
    int n = twComparedColumns(p);
    while( p->pEList->nExpr>n ){
      struct ExprList_item *pItem = &p->pEList->a[--p->pEList->nExpr];
      sqlite3ExprDeferredDelete(pParse, pItem->pExpr);
      sqlite3DbFree(pParse->db, pItem->zEName);
    }
  }
}
