/*
** Lets SQLite expand a `*` in the order that a client's version declared, where the stored table has
** another. The statement then names the table as TW_ORDERED, its real name and its columns in order,
** with each of those after its length and a colon. A client can type that too, so it leads only to
** tables that any client may read.
*/

static int twIsOrdered(const SrcItem *pItem){
  return pItem->zName && strncmp(pItem->zName, TW_ORDERED, sizeof(TW_ORDERED)-1)==0;
}

/* The next name in such a list, or null at its end. */
static char *twNextName(sqlite3 *db, const char **pz){
  const char *z = *pz;
  size_t n = 0;
  while( sqlite3Isdigit(*z) && n<SQLITE_MAX_LENGTH/10 ) n = n*10 + (*z++ - '0');
  if( *z++!=':' || strnlen(z, n)<n ) return 0;
  *pz = z+n;
  return sqlite3DbStrNDup(db, z, n);
}

/* Gives the item its real name. Returns the list of its columns, which lasts as long as the parser. */
static const char *twTakeOrder(Parse *pParse, SrcItem *pItem){
  char *zMarked = pItem->zName, *zName;
  const char *z;
  if( !twIsOrdered(pItem) || sqlite3FindTable(pParse->db, zMarked, 0) ) return 0;
  z = zMarked+sizeof(TW_ORDERED)-1;
  if( (zName = twNextName(pParse->db, &z))==0 ) return 0;
  pItem->zName = zName;
  return sqlite3ParserAddCleanup(pParse, sqlite3DbFree, zMarked) ? z : 0;
}

/* The listed columns change places among themselves, and all others stay where they are. */
static void twSetOrder(Parse *pParse, SrcItem *pItem, const char *zOrder){
  sqlite3 *db = pParse->db;
  Table *pTab = pItem->pSTab;
  int *aOrder, *aListed, nListed = 0, i;
  char *zName;
  if( zOrder==0 ) return;
  if( !IsOrdinaryTable(pTab) || sqlite3ShadowTableName(db, pTab->zName, 0) ){
    sqlite3ErrorMsg(pParse, "names that start with " TW_RETYPED " are reserved");
    return;
  }
  aOrder = sqlite3DbMallocZero(db, 2*sizeof(int)*pTab->nCol);
  if( aOrder==0 || sqlite3ParserAddCleanup(pParse, sqlite3DbFree, aOrder)==0 ) return;
  aListed = aOrder+pTab->nCol;
  while( (zName = twNextName(db, &zOrder))!=0 ){
    i = sqlite3ColumnIndex(pTab, zName);
    sqlite3DbFree(db, zName);
    if( i<0 || aOrder[i] ) continue;
    aOrder[i] = 1;
    aListed[nListed++] = i;
  }
  for(i=0; i<pTab->nCol; i++) aOrder[i] = aOrder[i] ? *aListed++ : i;
  pItem->twOrder = aOrder;
}

static int twColumnAt(const SrcItem *pItem, int iPlace){
  return pItem->twOrder && iPlace<pItem->pSTab->nCol ? pItem->twOrder[iPlace] : iPlace;
}
