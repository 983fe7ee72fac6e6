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

static int twIsHiddenKey(const FKey *pFKey){
  return tidewater_is_hidden(pFKey->pFrom->aCol[pFKey->aCol[0].iFrom].zCnName);
}
