/*
** A retyped column has no affinity, so nothing that stores or returns its values converts them.
** Wherever a statement compares, sorts or groups them, it gets a view instead: a cast that only
** converts what the declared type's affinity would have. Views are put in once names are resolved,
** so they reach subqueries, views, triggers, constraints and index definitions alike.
**
** A client's statement views a column by the client's type. Whatever all versions must agree on
** views it by the newest type.
*/

#define TW_VIEW_TEXT    "__hidden__TEXT"
#define TW_VIEW_NUMBER  "__hidden__NUMB"
#define TW_VIEW_WRITTEN "__hidden__BLOB"

static char twAffinityOfLetter(char letter){
  switch( letter ){
    case 'n': return SQLITE_AFF_NUMERIC;
    case 't': return SQLITE_AFF_TEXT;
    default:  return SQLITE_AFF_BLOB;
  }
}

/* Takes the mark off a column's type, if it has one. */
static void twTakeMark(Parse *pParse, Token *pType, char *pCompareAs, char *pKeyAs){
  unsigned n = sizeof(TW_RETYPED)-1;
  if( pType->n<n+2 || memcmp(pType->z, TW_RETYPED, n)!=0 ) return;
  *pCompareAs = twAffinityOfLetter(pType->z[n]);
  *pKeyAs = twAffinityOfLetter(pType->z[n+1]);
  for(n+=2; n<pType->n && pType->z[n]==' '; n++){}
  pType->z += n;
  pType->n -= n;
  pParse->db->twHasRetyped = 1;
  /* A Bloom filter hashes values as they are written. */
  pParse->db->dbOptFlags |= OptMask(SQLITE_BloomFilter);
}

/* The retyped column that an expression names, if it does. */
static const Column *twRetyped(const Expr *p){
  int op = p->op==TK_REGISTER ? p->op2 : p->op;
  const Column *pCol;
  if( op!=TK_COLUMN && op!=TK_AGG_COLUMN && op!=TK_TRIGGER ) return 0;
  if( p->y.pTab==0 || p->iColumn<0 || p->iColumn>=p->y.pTab->nCol ) return 0;
  pCol = &p->y.pTab->aCol[p->iColumn];
  return pCol->twKeyAs ? pCol : 0;
}

/* A subquery's column is retyped if it repeats one that is. As with an affinity, that is lost if
** another arm may give text where it has numbers, or the other way round. */
static void twDescribeSubqueryColumn(Column *pCol, Select *pFirst, int i){
  const Column *pFound = 0;
  int mayBeNumber = 0, mayBeText = 0;
  Select *pArm;
  for(pArm=pFirst; pArm; pArm=pArm->pNext){
    Expr *p = sqlite3ExprSkipCollate(pArm->pEList->a[i].pExpr);
    const Column *pRetyped;
    while( p->op==TK_SELECT ) p = sqlite3ExprSkipCollate(p->x.pSelect->pEList->a[0].pExpr);
    pRetyped = twRetyped(p);
    mayBeNumber |= pRetyped ? pRetyped->twCompareAs!=SQLITE_AFF_TEXT : sqlite3ExprDataType(p) & 1;
    mayBeText |= pRetyped ? pRetyped->twCompareAs!=SQLITE_AFF_NUMERIC : sqlite3ExprDataType(p) & 2;
    if( pFound==0 ) pFound = pRetyped;
  }
  if( pFound ){
    pCol->affinity = SQLITE_AFF_BLOB;
    pCol->twCompareAs = mayBeNumber && mayBeText ? SQLITE_AFF_BLOB : pFound->twCompareAs;
    pCol->twKeyAs = pFound->twKeyAs;
  }
}

static int twIsView(const Expr *p){
  return p->op==TK_CAST && strncmp(p->u.zToken, TW_RETYPED, sizeof(TW_RETYPED)-1)==0;
}

/* Returns `p` inside a new operator, which belongs to the same ON clause. */
static Expr *twEnclose(Parse *pParse, Expr *p, int op, const char *zToken){
  Expr *pNew = sqlite3Expr(pParse->db, op, zToken);
  if( pNew==0 ) return p;
  sqlite3ExprAttachSubtrees(pParse->db, pNew, p, 0);
  transferJoinMarkings(pNew, p);
  return pNew;
}

/* Returns `p` as a value of this affinity, if one is given. */
static Expr *twView(Parse *pParse, Expr *p, char aff){
  if( p==0 || aff==0 ) return p;
  return twEnclose(pParse, p, TK_CAST,
      aff==SQLITE_AFF_NUMERIC ? TW_VIEW_NUMBER :
      aff==SQLITE_AFF_TEXT ? TW_VIEW_TEXT : TW_VIEW_WRITTEN);
}

/* Carries out a view. Unlike an affinity, it leaves a whole real as it is. */
static int twConvert(Mem *pMem, char aff){
  if( aff==SQLITE_AFF_TEXT || (pMem->flags & MEM_Str)!=0 ) applyAffinity(pMem, aff, pMem->db->enc);
  return pMem->db->mallocFailed ? SQLITE_NOMEM_BKPT : SQLITE_OK;
}

static int twIsCallOf(const Expr *p, const char *zName){
  return (p->op==TK_FUNCTION || p->op==TK_AGG_FUNCTION) && sqlite3StrICmp(p->u.zToken, zName)==0;
}

static void twViewList(Walker*, ExprList*);

static void twViewResults(Walker *pWalker, Select *pSelect){
  for(; pSelect; pSelect=pSelect->pPrior) twViewList(pWalker, pSelect->pEList);
}

/* Views each retyped column whose value an operand may have. Returns whether that is a change.
** Walker.eCode says whether to go by the newest type. */
static int twViewOperand(Walker *pWalker, Expr **pp){
  Expr *p = *pp;
  const Column *pCol;
  int i, changed = 0;
  if( p==0 ) return 0;
  if( (pCol = twRetyped(p))!=0 ){
    *pp = twView(pWalker->pParse, p, pWalker->eCode ? pCol->twKeyAs : pCol->twCompareAs);
    /* OLD and NEW have no affinity, except in a foreign key's action. */
    if( p->op==TK_TRIGGER && p->affExpr==0 ) *pp = twEnclose(pWalker->pParse, *pp, TK_UPLUS, 0);
    return 1;
  }
  if( p->op==TK_COLLATE ) return twViewOperand(pWalker, &p->pLeft);
  if( p->op==TK_SELECT ){
    twViewResults(pWalker, p->x.pSelect);
    return 1;
  }
  if( p->op==TK_VECTOR || p->op==TK_CASE || twIsCallOf(p, "coalesce") || twIsCallOf(p, "ifnull")
   || twIsCallOf(p, "iif") || twIsCallOf(p, "if")
  ){
    for(i=0; p->x.pList && i<p->x.pList->nExpr; i++){
      changed |= twViewOperand(pWalker, &p->x.pList->a[i].pExpr);
    }
  }
  return changed;
}

static void twViewList(Walker *pWalker, ExprList *pList){
  int i;
  for(i=0; pList && i<pList->nExpr; i++) twViewOperand(pWalker, &pList->a[i].pExpr);
}

/* A term that is viewed no longer repeats a result column. */
static void twViewOrder(Walker *pWalker, ExprList *pList){
  int i;
  for(i=0; pList && i<pList->nExpr; i++){
    if( twViewOperand(pWalker, &pList->a[i].pExpr) ) pList->a[i].u.x.iOrderByCol = 0;
  }
}

static int twViewExprStep(Walker *pWalker, Expr *p){
  int i;
  switch( p->op ){
    case TK_EQ: case TK_NE: case TK_LT: case TK_LE: case TK_GT: case TK_GE:
    case TK_IS: case TK_ISNOT:
      twViewOperand(pWalker, &p->pLeft);
      twViewOperand(pWalker, &p->pRight);
      break;
    case TK_IN: case TK_BETWEEN:
      twViewOperand(pWalker, &p->pLeft);
      if( ExprUseXSelect(p) ){
        twViewResults(pWalker, p->x.pSelect);
      }else{
        twViewList(pWalker, p->x.pList);
      }
      break;
    case TK_CASE:
      twViewOperand(pWalker, &p->pLeft);
      for(i=0; p->pLeft && i+1<p->x.pList->nExpr; i+=2){
        twViewOperand(pWalker, &p->x.pList->a[i].pExpr);
      }
      break;
    case TK_ORDER:
      twViewList(pWalker, p->x.pList);
      break;
    case TK_FUNCTION: case TK_AGG_FUNCTION:
      if( twIsCallOf(p, "min") || twIsCallOf(p, "max") || twIsCallOf(p, "nullif")
       || (twIsCallOf(p, "count") && ExprHasProperty(p, EP_Distinct))
      ){
        twViewList(pWalker, p->x.pList);
      }
      if( ExprHasProperty(p, EP_WinFunc) ){
        twViewList(pWalker, p->y.pWin->pPartition);
        twViewList(pWalker, p->y.pWin->pOrderBy);
      }
      break;
  }
  return WRC_Continue;
}

/* A compound can only be sorted by its result columns, so it must become a subquery. */
static int twSortsCompoundOutside(Parse *pParse){
  return pParse->db->twHasRetyped && !IN_RENAME_OBJECT;
}

/* INTERSECT and EXCEPT compare their arms' results. A column that is viewed keeps its name. */
static void twViewArms(Walker *pWalker, Select *p){
  int i;
  for(; p; p=p->pPrior){
    for(i=0; i<p->pEList->nExpr; i++){
      struct ExprList_item *pItem = &p->pEList->a[i];
      const Column *pCol = twRetyped(pItem->pExpr);
      if( pCol && pItem->fg.eEName==ENAME_SPAN ){
        sqlite3DbFree(pWalker->pParse->db, pItem->zEName);
        pItem->zEName = sqlite3DbStrDup(pWalker->pParse->db, pCol->zCnName);
      }
      twViewOperand(pWalker, &pItem->pExpr);
    }
  }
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
    Select *pArm;
    const Column *pCol = 0;
    for(pArm=p; pArm && pCol==0; pArm=pArm->pPrior){
      int iResult = pOrder->a[i].u.x.iOrderByCol-1;
      if( iResult>=0 ) pCol = twRetyped(sqlite3ExprSkipCollate(pArm->pEList->a[iResult].pExpr));
    }
    if( pCol ){
      pOrder->a[i].fg.sortFlags |= twKeyFlag(pWalker->eCode ? pCol->twKeyAs : pCol->twCompareAs);
      pOrder->a[0].fg.sortFlags |= TW_KEY_CONVERTS;
    }
  }
}

static int twViewSelectStep(Walker *pWalker, Select *p){
  twViewOrder(pWalker, p->pGroupBy);
  if( p->pPrior==0 ) twViewOrder(pWalker, p->pOrderBy);
  if( p->selFlags & SF_Converted ) twPassThrough(p->pSrc);
  if( p->selFlags & SF_Recursive ) twViewQueue(pWalker, p);
  if( p->op==TK_INTERSECT || p->op==TK_EXCEPT ) twViewArms(pWalker, p);
  return WRC_Continue;
}

/* Returns false if there is nothing to walk for. */
static int twStartWalk(Walker *pWalker, Parse *pParse){
  Table *pTriggerTab = pParse->pTriggerTab;
  if( !pParse->db->twHasRetyped ) return 0;
  if( pParse->nErr || pParse->db->mallocFailed || IN_RENAME_OBJECT ) return 0;
  memset(pWalker, 0, sizeof(*pWalker));
  pWalker->pParse = pParse;
  pWalker->xExprCallback = twViewExprStep;
  pWalker->eCode = pTriggerTab && !IsView(pTriggerTab) && !pParse->bReturning;
  return 1;
}

/* For an expression outside any SELECT. Its subqueries have been through twViewSelect. */
static void twViewExpr(NameContext *pNC, Expr *p){
  Walker walker;
  if( pNC->pWinSelect || (pNC->ncFlags & NC_NoSelect) || !twStartWalk(&walker, pNC->pParse) ) return;
  walker.eCode |= pNC->twByNewest || (pNC->ncFlags & NC_SelfRef)!=0;
  sqlite3WalkExpr(&walker, p);
}

static void twViewSelect(Parse *pParse, Select *p){
  Walker walker;
  if( !twStartWalk(&walker, pParse) ) return;
  walker.xSelectCallback = twViewSelectStep;
  sqlite3WalkSelect(&walker, p);
}
