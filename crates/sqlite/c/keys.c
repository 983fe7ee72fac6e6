/*
** An index holds a retyped column's values as they were written, in the order of their views by
** the newest type. So it is the index that the newest version would have, and UNIQUE, upserts and
** foreign keys follow. The planner may use it for just those views, so seeks agree with scans.
*/

static void twMarkKey(KeyInfo *pKey, Index *pIdx){
  int i;
  for(i=0; i<pIdx->nColumn; i++){
    char aff = pIdx->aiColumn[i]<0 ? 0 : pIdx->pTable->aCol[pIdx->aiColumn[i]].twKeyAs;
    if( aff>=SQLITE_AFF_TEXT ){
      pKey->aSortFlags[i] |= twKeyFlag(aff);
      pKey->aSortFlags[0] |= TW_KEY_CONVERTS;
    }
  }
}

#define TW_NUMBER_BYTES 48

/* As twConvert, for a borrowed value that has no connection. `zRoom` must outlive the result. */
static int twConvertField(Mem *pMem, int sortFlags, char *zRoom){
  int isText = (pMem->flags & (MEM_Str|MEM_Int|MEM_Real|MEM_IntReal))==MEM_Str;
  pMem->db = 0;
  pMem->szMalloc = 0;
  if( (sortFlags & TW_KEY_AS_NUMBER) && isText && pMem->n>0 ){
    /* Reading a number needs a closing zero. */
    char *zCopy = pMem->n<TW_NUMBER_BYTES ? zRoom : sqlite3Malloc((u64)pMem->n+1);
    Mem copy = *pMem;
    if( zCopy==0 ) return SQLITE_NOMEM_BKPT;
    memcpy(zCopy, pMem->z, pMem->n);
    zCopy[pMem->n] = 0;
    copy.z = zCopy;
    copy.flags = MEM_Str|MEM_Term;
    applyNumericAffinity(&copy, 1);
    if( (copy.flags & MEM_Str)==0 ){
      pMem->u = copy.u;
      pMem->flags = copy.flags & (MEM_Int|MEM_Real);
    }
    if( zCopy!=zRoom ) sqlite3_free(zCopy);
  }
  if( (sortFlags & TW_KEY_AS_NUMBER) && !((pMem->flags & MEM_Real) && sqlite3IsOverflow(pMem->u.r)) ){
    return SQLITE_OK;
  }
  if( (sortFlags & TW_KEY_AS_TEXT) && (pMem->flags & (MEM_Int|MEM_Real|MEM_IntReal)) ){
    if( (pMem->flags & MEM_Str)==0 ){
      vdbeMemRenderNum(TW_NUMBER_BYTES, zRoom, pMem);
      pMem->z = zRoom;
    }
    pMem->flags = MEM_Str;
  }
  return SQLITE_OK;
}

/* Stands in for sqlite3VdbeRecordCompare. */
static int twCompareKeys(int nKey, const void *pKey, UnpackedRecord *pProbe){
  const u8 *aKey = pKey;
  KeyInfo *pInfo = pProbe->pKeyInfo;
  u32 nHeader, iType = getVarint32(aKey, nHeader);
  u64 iValue = nHeader;
  int i;
  for(i=0; i<pProbe->nField; i++){
    char zStored[TW_NUMBER_BYTES], zProbe[TW_NUMBER_BYTES];
    Mem stored, probe = pProbe->aMem[i];
    int sortFlags = pInfo->aSortFlags[i], order;
    u32 type = 0;
    if( iType<nHeader && nHeader<=(u32)nKey ) iType += getVarint32(&aKey[iType], type);
    else iValue = (u64)nKey+1;
    if( iValue+sqlite3VdbeSerialTypeLen(type)>(u64)nKey ){
      pProbe->errCode = (u8)SQLITE_CORRUPT_BKPT;
      return 0;
    }
    memset(&stored, 0, sizeof(stored));
    sqlite3VdbeSerialGet(&aKey[iValue], type, &stored);
    iValue += sqlite3VdbeSerialTypeLen(type);
    stored.enc = probe.enc = pInfo->enc;
    if( twConvertField(&stored, sortFlags, zStored) || twConvertField(&probe, sortFlags, zProbe) ){
      pProbe->errCode = SQLITE_NOMEM_BKPT;
      return 0;
    }
    order = sqlite3MemCompare(&stored, &probe, pInfo->aColl[i]);
    if( (sortFlags & KEYINFO_ORDER_BIGNULL) && ((stored.flags|probe.flags) & MEM_Null) ) order = -order;
    if( order ) return (sortFlags & KEYINFO_ORDER_DESC) ? -order : order;
  }
  pProbe->eqSeen = 1;
  return pProbe->default_rc;
}

/* Jumps if a primary key is that of the row being updated. Two keys may differ as written and be
** one, as '7' and 7 are, or the other way round, as 7 and 7.0 are for text. */
static void twJumpIfOwnKey(Parse *pParse, Index *pPk, int regKey, int regOldRow, int addrOwn){
  Vdbe *v = pParse->pVdbe;
  int i, addrOther, n = pPk->nKeyCol, regPairs = pParse->nMem+1;
  pParse->nMem += 2*n;
  for(i=0; i<2*n; i++){
    int iCol = pPk->aiColumn[i/2];
    int regOld = regOldRow+1+sqlite3TableColumnToStorage(pPk->pTable, iCol);
    char aff = pPk->pTable->aCol[iCol].twKeyAs;
    sqlite3VdbeAddOp2(v, OP_Copy, i%2 ? regOld : regKey+i/2, regPairs+i);
    if( aff ) sqlite3VdbeAddOp3(v, OP_Cast, regPairs+i, aff, aff);
  }
  addrOther = sqlite3VdbeCurrentAddr(v)+n;
  for(i=0; i<n; i++){
    sqlite3VdbeAddOp4(v, i==n-1 ? OP_Eq : OP_Ne, regPairs+2*i, i==n-1 ? addrOwn : addrOther,
        regPairs+2*i+1, (char*)sqlite3LocateCollSeq(pParse, pPk->azColl[i]), P4_COLLSEQ);
    sqlite3VdbeChangeP5(v, SQLITE_NOTNULL);
  }
}

/* The retyped column that `p` is a view of, if it is one. */
static const Column *twViewed(const Expr *p){
  return twIsView(p) ? twRetyped(p->pLeft) : 0;
}

/* What the planner should take an operand or a sorting term for: a column if its indexes are in
** that order, and otherwise something that is no column. */
static Expr *twIndexedColumn(Expr *p, int op){
  static const Expr nothing = { TK_NULL };
  const Column *pCol;
  if( p==0 ) return 0;
  if( (pCol = twViewed(p))!=0 ) return sqlite3ExprAffinity(p)==pCol->twKeyAs ? p->pLeft : p;
  if( (pCol = twRetyped(p))==0 || op==TK_ISNULL || pCol->twKeyAs==SQLITE_AFF_BLOB ) return p;
  /* The only ranges without a view are those that LIKE and GLOB imply. */
  if( (op==TK_GE || op==TK_LT) && pCol->twKeyAs==SQLITE_AFF_TEXT ) return p;
  return (Expr*)&nothing;
}

/* Whether a term compares text with a column that has no type, whose numbers a seek would convert. */
static int twProbesUntyped(const WhereTerm *pTerm){
  Expr *p = pTerm->pExpr, *pOther = p->pRight, *pView;
  int iField = MAX(pTerm->u.x.iField-1, 0);
  if( p->op==TK_IN && ExprUseXSelect(p) ) pOther = p->x.pSelect->pEList->a[iField].pExpr;
  if( pOther==0 || p->pLeft==0 ) return 0;
  pView = sqlite3ExprSkipCollate(sqlite3VectorFieldSubexpr(p->pLeft, iField));
  return twIsView(pView)
      && sqlite3ExprAffinity(pView)==SQLITE_AFF_TEXT
      && sqlite3ExprAffinity(pOther)==SQLITE_AFF_BLOB;
}

static int twIsTextOverNumbers(const Expr *p){
  const Column *pCol = p ? twViewed(p) : 0;
  return pCol && pCol->twKeyAs==SQLITE_AFF_NUMERIC && sqlite3ExprAffinity(p)==SQLITE_AFF_TEXT;
}

/* Returns a term that also holds where `pView` is infinite, or is the text for that. */
static Expr *twOrInfinite(Parse *pParse, Expr *pTerm, Expr *pView){
  static const char *const azValue[] = { "9e999", "-9e999", "Inf", "-Inf" };
  int i;
  for(i=0; i<ArraySize(azValue); i++){
    Expr *pValue = sqlite3Expr(pParse->db, i<2 ? TK_FLOAT : TK_STRING, azValue[i]);
    Expr *pEqual = sqlite3PExpr(pParse, TK_EQ, sqlite3ExprDup(pParse->db, pView, 0), pValue);
    pTerm = sqlite3PExpr(pParse, TK_OR, pTerm, pEqual);
  }
  return pTerm;
}

/* Whether a term may only drive an automatic index, whose keys spell their infinities. */
static int twIsLoose(const WhereTerm *pTerm){
  const Expr *p = pTerm->pExpr->pLeft;
  return p && twIsView(p) && strcmp(p->u.zToken, TW_VIEW_LOOSE)==0;
}

/* Adds a term that `p` implies, in which one of its sides is viewed as a number. */
static void twImply(SrcList *pSrc, WhereClause *pWC, Expr *p, int isRight, int isLoose){
  Parse *pParse = pWC->pWInfo->pParse;
  Expr *pProbe = sqlite3ExprDup(pParse->db, p, 0);
  int iProbe;
  if( !pParse->db->mallocFailed ){
    Expr *pView = isRight ? pProbe->pRight : pProbe->pLeft;
    Expr **ppOther = isRight ? &pProbe->pLeft : &pProbe->pRight;
    assert( sizeof(TW_VIEW_NUMBER)==sizeof(TW_VIEW_TEXT) );
    strcpy(pView->u.zToken, isLoose ? TW_VIEW_LOOSE : TW_VIEW_NUMBER);
    if( isLoose ){
      /* It must not be used to seek the other side. */
      *ppOther = twEnclose(pParse, *ppOther, TK_UPLUS, 0);
    }else{
      pProbe = twOrInfinite(pParse, pProbe, pView);
    }
  }
  /* The clause can't own an OR. */
  if( sqlite3ExprDeferredDelete(pParse, pProbe) || pParse->db->mallocFailed ) return;
  if( ExprHasProperty(p, EP_OuterON|EP_InnerON) ){
    sqlite3SetJoinExpr(pProbe, p->w.iJoin, p->flags & (EP_OuterON|EP_InnerON));
  }
  iProbe = whereClauseInsert(pWC, pProbe, TERM_VIRTUAL);
  if( iProbe ) exprAnalyze(pSrc, pWC, iProbe);
}

/* Values that are equal as text are equal as numbers, unless they are infinite: 'Inf' is no number.
** So an older client can seek by that and by the infinities, and then test its own term. */
static void twAddNumericProbe(SrcList *pSrc, WhereClause *pWC, int iTerm){
  Expr *p = pWC->a[iTerm].pExpr;
  int isRight;
  if( !pWC->pWInfo->pParse->db->twHasRetyped || pWC->op!=TK_AND ) return;
  if( pWC->a[iTerm].wtFlags & TERM_VIRTUAL ) return;
  if( p->op!=TK_EQ && p->op!=TK_IS && p->op!=TK_IN ) return;
  for(isRight=0; isRight<2; isRight++){
    if( !twIsTextOverNumbers(isRight ? p->pRight : p->pLeft) ) continue;
    twImply(pSrc, pWC, p, isRight, 0);
    if( p->op!=TK_IN ) twImply(pSrc, pWC, p, isRight, 1);
  }
}

/* A child looks for its parent by its newest type, since that is how a parent looks for its children. */
static void twConvertChild(Vdbe *v, const Column *pCol, int reg){
  char type = pCol->twKeyAs ? twTypeOf(pCol, 1) : 0;
  if( type>SQLITE_AFF_BLOB ) sqlite3VdbeAddOp3(v, OP_Cast, reg, type, type);
}
