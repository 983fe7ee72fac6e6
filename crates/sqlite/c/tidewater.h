/*
** What the patches for schema versions call. Nothing here acts on a schema or a statement that lacks one of these
** marks, which only schema versions write, unless its connection has asked for that.
*/

/* HIDDEN in src/clients.rs. */
#define TW_HIDDEN "__hidden__"

/* More bits for KeyInfo.aSortFlags. The first two together make numbers, and then text of the
** infinite ones. The last is set in the first field if any field has another. */
#define TW_KEY_AS_NUMBER 0x04
#define TW_KEY_AS_TEXT   0x08
#define TW_KEY_CONVERTS  0x10

/* The affinity by which keys that hold a column are ordered. */
#define twKeyAffinity(pCol) ((pCol)->twKeyAs ? (pCol)->twKeyAs : (pCol)->affinity)

/* A virtual table's hidden columns take its arguments, but not one that a version doesn't know. */
#define twTakesArgument(pCol) (((pCol)->colFlags & COLFLAG_HIDDEN) \
    && strncmp((pCol)->zCnName, TW_HIDDEN, sizeof(TW_HIDDEN)-1)!=0)

struct WhereClause;
struct WhereTerm;

/* Rowids in src/rowids.rs. */
typedef struct TwRowids { int regSet, reg, iCur; } TwRowids;

/* src/adoption.rs */
_Bool twGuardsParent(sqlite3*, const FKey*);
void twRefuseAdoption(Parse*, const FKey*);

/* src/declared.rs */
Table *twAsDeclared(Parse*, Table*);

/* src/estimates.rs */
void twEstimate(Table*);

/* src/keeping.rs */
int twCountKept(IdList*);
void twReplaceNulls(Parse*, Table*, int, u8);
void twKeep(Parse*, Table*, IdList*, int, int, int, int, _Bool, u8);

/* src/retyped/comparing.rs */
void twViewExpr(NameContext*, Expr*);
void twViewSelect(Parse*, Select*);

/* src/retyped/keys.rs */
void twConvertChild(Vdbe*, const Column*, int);
void twMarkKey(KeyInfo*, Index*);
int twCompareKeys(int, const void*, UnpackedRecord*);
void twJumpIfOwnKey(Parse*, Index*, int, int, int);

/* src/retyped/merging.rs */
_Bool twCarryWritten(Parse*, Select*);
int twComparedColumns(Select*);
void twGiveWritten(Vdbe*, Select*, SelectDest*);
void twDropWritten(Parse*, Select*);

/* src/retyped/mod.rs */
void twTakeMark(Parse*, Token*, char*, char*);
void twRetype(Column*, u8, u8);

/* src/retyped/planning.rs */
Expr *twIndexedColumn(Expr*, u8);
_Bool twProbesUntyped(const struct WhereTerm*);
_Bool twIsLoose(const struct WhereTerm*);
void twAddNumericProbe(SrcList*, struct WhereClause*, int);

/* src/retyped/results.rs */
void twDescribeSubqueryColumn(Parse*, Table*, Select*, int);
void twTypeCopy(Table*, int);
_Bool twSortsCompoundOutside(Parse*);
Expr *twFirstRepeat(Select*, int);
_Bool twRepeatsAny(ExprList*);
void twMarkField(Parse*, KeyInfo*, int, Expr*);

/* src/retyped/views.rs */
Expr *twView(Parse*, Expr*, u8);
_Bool twIsView(const Expr*);
u8 twViewType(const Expr*);
int twConvert(sqlite3*, Mem*, u8);
Expr *twAsStored(Parse*, Expr*, const Column*);
void twConvertForView(Parse*, Table*, const int*, int);

/* src/rowids.rs */
TwRowids twOpenRowids(Parse*, int);
void twAddRowid(Vdbe*, TwRowids, int);
int twReadRowid(Vdbe*, TwRowids, int);
int twTestRowid(Parse*, TwRowids, int, int);
i64 twSeededRowid(sqlite3*);

/* src/stars.rs */
_Bool twIsOrdered(const SrcItem*);
const char *twTakeOrder(Parse*, SrcItem*);
void twSetOrder(Parse*, SrcItem*, const char*);
int twColumnAt(const SrcItem*, int);
