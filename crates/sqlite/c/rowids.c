/*
** SQLite keeps the rowids that a DELETE has chosen, or that an OR has met, in memory that nothing
** bounds. On a connection that spills, only the first of them stay there. The rest go to a temporary
** table, as a word of bits for each 32 neighbours. Rows are visited in the same order either way.
*/

#define TW_ROWIDS_IN_MEMORY 65536

/* The registers of a TwRowids, from its `reg`. */
enum { TW_ROOM, TW_SPILLED, TW_MORE, TW_ONE, TW_SHIFT, TW_MASK, TW_KEY, TW_BITS, TW_TEMP, TW_REGS };

void tidewater_spill_rowids(sqlite3 *db){
  db->twSpillsRowids = 1;
}

/* Comes wherever the RowSet in `regSet` is emptied. */
static TwRowids twOpenRowids(Parse *pParse, int regSet){
  TwRowids t = {regSet, 0, 0};
  Vdbe *v = pParse->pVdbe;
  if( !pParse->db->twSpillsRowids ) return t;
  t.reg = pParse->nMem+1;
  t.iCur = pParse->nTab++;
  pParse->nMem += TW_REGS;
  sqlite3VdbeAddOp2(v, OP_Integer, TW_ROWIDS_IN_MEMORY, t.reg+TW_ROOM);
  sqlite3VdbeAddOp2(v, OP_Integer, 0, t.reg+TW_SPILLED);
  sqlite3VdbeAddOp2(v, OP_Integer, 1, t.reg+TW_MORE);
  sqlite3VdbeAddOp2(v, OP_Integer, 1, t.reg+TW_ONE);
  sqlite3VdbeAddOp2(v, OP_Integer, 5, t.reg+TW_SHIFT);
  sqlite3VdbeAddOp2(v, OP_Integer, 31, t.reg+TW_MASK);
  return t;
}

/* Leaves a rowid's key in TW_KEY, its bit in TW_BITS, and that key's word in TW_TEMP. */
static void twFindWord(Vdbe *v, TwRowids t, int regRowid){
  int addrAbsent;
  sqlite3VdbeAddOp3(v, OP_ShiftRight, t.reg+TW_SHIFT, regRowid, t.reg+TW_KEY);
  sqlite3VdbeAddOp3(v, OP_BitAnd, t.reg+TW_MASK, regRowid, t.reg+TW_BITS);
  sqlite3VdbeAddOp3(v, OP_ShiftLeft, t.reg+TW_BITS, t.reg+TW_ONE, t.reg+TW_BITS);
  sqlite3VdbeAddOp2(v, OP_Integer, 0, t.reg+TW_TEMP);
  addrAbsent = sqlite3VdbeAddOp3(v, OP_NotExists, t.iCur, 0, t.reg+TW_KEY);
  sqlite3VdbeAddOp3(v, OP_Column, t.iCur, 0, t.reg+TW_TEMP);
  sqlite3VdbeJumpHere(v, addrAbsent);
}

static void twSpillRowid(Vdbe *v, TwRowids t, int regRowid){
  int addrOpen = sqlite3VdbeAddOp1(v, OP_If, t.reg+TW_SPILLED);
  sqlite3VdbeAddOp2(v, OP_OpenEphemeral, t.iCur, 1);
  sqlite3VdbeAddOp2(v, OP_Integer, 1, t.reg+TW_SPILLED);
  sqlite3VdbeJumpHere(v, addrOpen);
  twFindWord(v, t, regRowid);
  sqlite3VdbeAddOp3(v, OP_BitOr, t.reg+TW_TEMP, t.reg+TW_BITS, t.reg+TW_BITS);
  sqlite3VdbeAddOp3(v, OP_MakeRecord, t.reg+TW_BITS, 1, t.reg+TW_TEMP);
  sqlite3VdbeAddOp3(v, OP_Insert, t.iCur, t.reg+TW_TEMP, t.reg+TW_KEY);
}

/* In place of OP_RowSetAdd. */
static void twAddRowid(Vdbe *v, TwRowids t, int regRowid){
  int addrDone = 0;
  if( t.reg ){
    int addrFits = sqlite3VdbeAddOp3(v, OP_IfPos, t.reg+TW_ROOM, 0, 1);
    twSpillRowid(v, t, regRowid);
    addrDone = sqlite3VdbeAddOp0(v, OP_Goto);
    sqlite3VdbeJumpHere(v, addrFits);
  }
  sqlite3VdbeAddOp2(v, OP_RowSetAdd, t.regSet, regRowid);
  if( addrDone ) sqlite3VdbeJumpHere(v, addrDone);
}

/* In place of OP_RowSetRead. Returns the top of the loop, whose jump the caller aims at its end.
** Once any rowid has spilled all do, and the RowSet then takes them back a word at a time. */
static int twReadRowid(Vdbe *v, TwRowids t, int regRowid){
  int addrFits, addrDrain, addrTop, addrRead, addrBody, addrBit, addrUnset;
  if( t.reg==0 ) return sqlite3VdbeAddOp3(v, OP_RowSetRead, t.regSet, 0, regRowid);
  addrFits = sqlite3VdbeAddOp1(v, OP_IfNot, t.reg+TW_SPILLED);
  addrDrain = sqlite3VdbeAddOp3(v, OP_RowSetRead, t.regSet, 0, regRowid);
  twSpillRowid(v, t, regRowid);
  sqlite3VdbeGoto(v, addrDrain);
  sqlite3VdbeJumpHere(v, addrDrain);
  sqlite3VdbeAddOp2(v, OP_Rewind, t.iCur, sqlite3VdbeCurrentAddr(v)+1);
  sqlite3VdbeJumpHere(v, addrFits);

  addrTop = sqlite3VdbeAddOp1(v, OP_IfNot, t.reg+TW_MORE);
  addrRead = sqlite3VdbeAddOp3(v, OP_RowSetRead, t.regSet, 0, regRowid);
  addrBody = sqlite3VdbeAddOp0(v, OP_Goto);
  sqlite3VdbeJumpHere(v, addrRead);
  sqlite3VdbeAddOp2(v, OP_Copy, t.reg+TW_SPILLED, t.reg+TW_MORE);
  sqlite3VdbeAddOp2(v, OP_IfNot, t.reg+TW_SPILLED, addrTop);
  sqlite3VdbeAddOp2(v, OP_Rowid, t.iCur, t.reg+TW_KEY);
  sqlite3VdbeAddOp3(v, OP_ShiftLeft, t.reg+TW_SHIFT, t.reg+TW_KEY, t.reg+TW_KEY);
  sqlite3VdbeAddOp3(v, OP_Column, t.iCur, 0, t.reg+TW_BITS);
  addrBit = sqlite3VdbeAddOp3(v, OP_BitAnd, t.reg+TW_ONE, t.reg+TW_BITS, t.reg+TW_TEMP);
  addrUnset = sqlite3VdbeAddOp1(v, OP_IfNot, t.reg+TW_TEMP);
  sqlite3VdbeAddOp2(v, OP_RowSetAdd, t.regSet, t.reg+TW_KEY);
  sqlite3VdbeJumpHere(v, addrUnset);
  sqlite3VdbeAddOp2(v, OP_AddImm, t.reg+TW_KEY, 1);
  sqlite3VdbeAddOp3(v, OP_ShiftRight, t.reg+TW_ONE, t.reg+TW_BITS, t.reg+TW_BITS);
  sqlite3VdbeAddOp2(v, OP_If, t.reg+TW_BITS, addrBit);
  sqlite3VdbeAddOp2(v, OP_Next, t.iCur, addrTop);
  sqlite3VdbeAddOp2(v, OP_Integer, 0, t.reg+TW_SPILLED);
  sqlite3VdbeGoto(v, addrTop);
  sqlite3VdbeJumpHere(v, addrBody);
  return addrTop;
}

/* In place of OP_RowSetTest, where a batch of -1 only tests. Returns the jump for a known rowid. */
static int twTestRowid(Parse *pParse, TwRowids t, int regRowid, int iBatch){
  Vdbe *v = pParse->pVdbe;
  int known, fresh, addr;
  if( t.reg==0 ) return sqlite3VdbeAddOp4Int(v, OP_RowSetTest, t.regSet, 0, regRowid, iBatch);
  known = sqlite3VdbeMakeLabel(pParse);
  fresh = sqlite3VdbeMakeLabel(pParse);
  addr = sqlite3VdbeAddOp1(v, OP_IfNot, t.reg+TW_SPILLED);
  twFindWord(v, t, regRowid);
  sqlite3VdbeAddOp3(v, OP_BitAnd, t.reg+TW_TEMP, t.reg+TW_BITS, t.reg+TW_TEMP);
  sqlite3VdbeAddOp2(v, OP_If, t.reg+TW_TEMP, known);
  sqlite3VdbeJumpHere(v, addr);
  if( iBatch>=0 ){
    addr = sqlite3VdbeAddOp3(v, OP_IfPos, t.reg+TW_ROOM, 0, 1);
    sqlite3VdbeAddOp4Int(v, OP_RowSetTest, t.regSet, known, regRowid, -1);
    twSpillRowid(v, t, regRowid);
    sqlite3VdbeGoto(v, fresh);
    sqlite3VdbeJumpHere(v, addr);
  }
  sqlite3VdbeAddOp4Int(v, OP_RowSetTest, t.regSet, known, regRowid, iBatch);
  sqlite3VdbeGoto(v, fresh);
  sqlite3VdbeResolveLabel(v, known);
  addr = sqlite3VdbeAddOp0(v, OP_Goto);
  sqlite3VdbeResolveLabel(v, fresh);
  return addr;
}

void tidewater_seed_rowids(sqlite3 *db, u64 seed){
  db->twRowidSeed = seed;
}

/* For a table that has the largest rowid. A seeded connection draws by SplitMix64. */
static void twRandomRowid(sqlite3 *db, i64 *pRowid){
  u64 z;
  if( db->twRowidSeed==0 ){
    sqlite3_randomness(sizeof(*pRowid), pRowid);
    return;
  }
  z = db->twRowidSeed += 0x9e3779b97f4a7c15ULL;
  z = (z ^ z>>30) * 0xbf58476d1ce4e5b9ULL;
  z = (z ^ z>>27) * 0x94d049bb133111ebULL;
  *pRowid = (i64)((z ^ z>>31) >> 1);
}
