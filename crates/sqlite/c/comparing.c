/*
** A retyped column has no affinity, so nothing that stores or returns its values converts them.
** Wherever a statement compares, sorts, groups or calculates with them, it gets a view instead: a
** cast that only converts what the declared type's affinity would have. Views are put in once names
** are resolved, so they reach subqueries, views, triggers, constraints and index definitions alike.
**
** A client's statement views a column by the client's type. Whatever all versions must agree on
** views it by the newest type.
*/

#define TW_VIEW_TEXT    "__hidden__TEXT"
#define TW_VIEW_NUMBER  "__hidden__NUMB"
#define TW_VIEW_WRITTEN "__hidden__BLOB"
/* SQLite takes these for NUMERIC too. The second is for twAddNumericProbe. */
#define TW_VIEW_REAL    "__hidden__NUMR"
#define TW_VIEW_LOOSE   "__hidden__NUML"
/* For a value on its way into a column that its writer declares REAL, which rounds integers. */
#define TW_STORED_REAL  "__hidden__REAL"
#define TW_ROUNDS       SQLITE_AFF_FLEXNUM

/* Bits of Column.twReals. */
#define TW_OWN_IS_REAL    0x01
#define TW_NEWEST_IS_REAL 0x02

static char twAffinityOfLetter(char letter){
  switch( letter ){
    case 'n': return SQLITE_AFF_NUMERIC;
    case 'r': return SQLITE_AFF_REAL;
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

static void twRetype(Column *pCol, char own, char newest){
  pCol->affinity = SQLITE_AFF_BLOB;
  pCol->twCompareAs = MIN(own, SQLITE_AFF_NUMERIC);
  pCol->twKeyAs = MIN(newest, SQLITE_AFF_NUMERIC);
  pCol->twReals = (own==SQLITE_AFF_REAL ? TW_OWN_IS_REAL : 0)
                | (newest==SQLITE_AFF_REAL ? TW_NEWEST_IS_REAL : 0);
}

/* One of the two types that a column was given there. */
static char twTypeOf(const Column *pCol, int byNewest){
  if( pCol->twReals & (byNewest ? TW_NEWEST_IS_REAL : TW_OWN_IS_REAL) ) return SQLITE_AFF_REAL;
  return byNewest ? pCol->twKeyAs : pCol->twCompareAs;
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

static int twIsView(const Expr *p){
  return p->op==TK_CAST && strncmp(p->u.zToken, TW_RETYPED, sizeof(TW_RETYPED)-1)==0;
}

/* The type that a view converts to, or zero for any other expression. */
static char twViewType(const Expr *p){
  if( !twIsView(p) ) return 0;
  if( strcmp(p->u.zToken, TW_STORED_REAL)==0 ) return TW_ROUNDS;
  return strcmp(p->u.zToken, TW_VIEW_REAL)==0 ? SQLITE_AFF_REAL : sqlite3ExprAffinity(p);
}

/* Returns `p` inside a new operator, which belongs to the same ON clause. */
static Expr *twEnclose(Parse *pParse, Expr *p, int op, const char *zToken){
  Expr *pNew = sqlite3Expr(pParse->db, op, zToken);
  if( pNew==0 ) return p;
  sqlite3ExprAttachSubtrees(pParse->db, pNew, p, 0);
  transferJoinMarkings(pNew, p);
  return pNew;
}

/* Returns `p` as a value of this type, if one is given. */
static Expr *twView(Parse *pParse, Expr *p, char type){
  if( p==0 || type==0 ) return p;
  return twEnclose(pParse, p, TK_CAST,
      type==SQLITE_AFF_NUMERIC ? TW_VIEW_NUMBER :
      type==SQLITE_AFF_REAL ? TW_VIEW_REAL :
      type==SQLITE_AFF_TEXT ? TW_VIEW_TEXT : TW_VIEW_WRITTEN);
}

/* Carries out a view. Unlike a REAL column it rounds no integer, so it keeps the order of keys. */
static int twConvert(Mem *pMem, char type){
  applyAffinity(pMem, type==TW_ROUNDS ? SQLITE_AFF_REAL : type, pMem->db->enc);
  if( type==TW_ROUNDS && (pMem->flags & MEM_Int) ){
    sqlite3VdbeMemRealify(pMem);
    pMem->flags &= ~MEM_Str;
  }else if( type==SQLITE_AFF_REAL && (pMem->flags & MEM_Int)
   && sqlite3IntFloatCompare(pMem->u.i, (double)pMem->u.i)==0
  ){
    sqlite3VdbeMemRealify(pMem);
  }
  return pMem->db->mallocFailed ? SQLITE_NOMEM_BKPT : SQLITE_OK;
}

/* The functions whose result may be one of their arguments, untouched. */
static const char *const twPassing[] = {
  "coalesce", "ifnull", "iif", "if", "lag", "lead", "first_value", "last_value", "nth_value",
  "likely", "unlikely", "likelihood", 0
};

/* The functions that compare their arguments, or calculate with them. All others read them as they
** are written. */
static const char *const twReckoning[] = {
  "min", "max", "nullif", "sum", "total", "avg", "abs", "sign", "round", "ceil", "ceiling", "floor",
  "trunc", "sqrt", "exp", "ln", "log", "log2", "log10", "pow", "power", "mod", "degrees", "radians",
  "sin", "cos", "tan", "asin", "acos", "atan", "atan2", "sinh", "cosh", "tanh", "asinh", "acosh",
  "atanh", 0
};

static int twIsCallOf(const Expr *p, const char *const *azName){
  if( p->op!=TK_FUNCTION && p->op!=TK_AGG_FUNCTION ) return 0;
  while( *azName && sqlite3StrICmp(p->u.zToken, *azName)!=0 ) azName++;
  return *azName!=0;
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
    *pp = twView(pWalker->pParse, p, twTypeOf(pCol, pWalker->eCode));
    /* OLD and NEW have no affinity, except in a foreign key's action. */
    if( p->op==TK_TRIGGER && p->affExpr==0 ) *pp = twEnclose(pWalker->pParse, *pp, TK_UPLUS, 0);
    return 1;
  }
  if( p->op==TK_COLLATE || p->op==TK_UPLUS ) return twViewOperand(pWalker, &p->pLeft);
  if( p->op==TK_SELECT ){
    twViewResults(pWalker, p->x.pSelect);
    return 1;
  }
  if( p->op==TK_VECTOR || p->op==TK_CASE || twIsCallOf(p, twPassing) ){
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
    case TK_PLUS: case TK_MINUS: case TK_STAR: case TK_SLASH: case TK_REM: case TK_UMINUS:
    case TK_BITAND: case TK_BITOR: case TK_BITNOT: case TK_LSHIFT: case TK_RSHIFT:
      twViewOperand(pWalker, &p->pLeft);
      twViewOperand(pWalker, &p->pRight);
      break;
    case TK_CAST:
      if( !twIsView(p) && sqlite3IsNumericAffinity(sqlite3ExprAffinity(p)) ){
        twViewOperand(pWalker, &p->pLeft);
      }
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
      if( twIsCallOf(p, twReckoning) ) twViewList(pWalker, p->x.pList);
      if( ExprHasProperty(p, EP_Distinct) ) twViewComputed(pWalker, p->x.pList);
      if( ExprHasProperty(p, EP_WinFunc) ){
        twViewList(pWalker, p->y.pWin->pPartition);
        twViewList(pWalker, p->y.pWin->pOrderBy);
      }
      break;
  }
  return WRC_Continue;
}

static int twViewSelectStep(Walker *pWalker, Select *p){
  twViewOrder(pWalker, p->pGroupBy);
  if( p->pPrior==0 ) twViewOrder(pWalker, p->pOrderBy);
  twViewResultsOf(pWalker, p);
  return WRC_Continue;
}

static int twGoesByNewest(Parse *pParse){
  return pParse->pTriggerTab && !IsView(pParse->pTriggerTab) && !pParse->bReturning;
}

/* Returns false if there is nothing to walk for. */
static int twStartWalk(Walker *pWalker, Parse *pParse){
  if( !pParse->db->twHasRetyped ) return 0;
  if( pParse->nErr || pParse->db->mallocFailed || IN_RENAME_OBJECT ) return 0;
  memset(pWalker, 0, sizeof(*pWalker));
  pWalker->pParse = pParse;
  pWalker->xExprCallback = twViewExprStep;
  pWalker->eCode = twGoesByNewest(pParse);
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
