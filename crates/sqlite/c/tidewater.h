/*
** What the patches for schema versions call. Nothing here acts on a schema or a statement that lacks one of these
** marks, which only schema versions write, unless its connection has asked for that.
*/

/* Begins a retyped column's type, as in `cost __hidden__tn TEXT`. The two letters say how this
** connection compares its values, and how its table's keys do: as (n)umbers, as (r)eals, as
** (t)ext, or as (w)ritten. */
#define TW_RETYPED "__hidden__"

/* Begins a name at the end of an insert's column list, and goes on with a column that a REPLACE
** must take from the row that it replaces. */
#define TW_KEEP "__hidden__keep_"

/* Begins the name of a subquery that only hands a write its values, which must stay as they are. */
#define TW_SOURCE "__tw_"

/* Begins a table's name in a FROM, and goes on with the order in which `*` gives its columns. */
#define TW_ORDERED "__hidden__order_"

/* More bits for KeyInfo.aSortFlags. The first two together make numbers, and then text of the
** infinite ones. The last is set in the first field if any field has another. */
#define TW_KEY_AS_NUMBER 0x04
#define TW_KEY_AS_TEXT   0x08
#define TW_KEY_CONVERTS  0x10
#define twKeyFlag(aff) \
    ((aff)==SQLITE_AFF_TEXT ? TW_KEY_AS_TEXT : (aff)==SQLITE_AFF_NUMERIC ? TW_KEY_AS_NUMBER : 0)

/* The affinity by which keys that hold a column are ordered. */
#define twKeyAffinity(pCol) ((pCol)->twKeyAs ? (pCol)->twKeyAs : (pCol)->affinity)

/* A virtual table's hidden columns take its arguments, but not one that a version doesn't know. */
#define twTakesArgument(pCol) (((pCol)->colFlags & COLFLAG_HIDDEN) \
    && strncmp((pCol)->zCnName, TW_RETYPED, sizeof(TW_RETYPED)-1)!=0)

struct WhereClause;
struct WhereTerm;

/* comparing.c */
static void twTakeMark(Parse*, Token*, char*, char*);
static void twRetype(Column*, char, char);
static Expr *twView(Parse*, Expr*, char);
static int twIsView(const Expr*);
static char twViewType(const Expr*);
static void twViewExpr(NameContext*, Expr*);
static void twViewSelect(Parse*, Select*);
static int twConvert(Mem*, char);

/* results.c */
static void twDescribeSubqueryColumn(Parse*, Table*, Select*, int);
static void twViewResultsOf(Walker*, Select*);
static void twViewComputed(Walker*, ExprList*);
static int twSortsCompoundOutside(Parse*);
static Expr *twFirstRepeat(Select*, int);
static int twRepeatsAny(ExprList*);
static void twMarkField(Parse*, KeyInfo*, int, Expr*);

/* merging.c */
static int twCarryWritten(Parse*, Select*);
static int twComparedColumns(Select*);
static void twGiveWritten(Vdbe*, Select*, SelectDest*);
static void twDropWritten(Parse*, Select*);

/* keys.c */
static void twConvertChild(Vdbe*, const Column*, int);
static void twMarkKey(KeyInfo*, Index*);
static int twCompareKeys(int, const void*, UnpackedRecord*);
static void twJumpIfOwnKey(Parse*, Index*, int, int, int);
static Expr *twIndexedColumn(Expr*, int);
static int twProbesUntyped(const struct WhereTerm*);
static int twIsLoose(const struct WhereTerm*);
static void twAddNumericProbe(SrcList*, struct WhereClause*, int);

/* declared.c */
static Expr *twAsStored(Parse*, Expr*, const Column*);
static void twConvertForView(Parse*, Table*, const int*, int);
static Table *twAsDeclared(Parse*, Table*);

/* keeping.c */
static int twCountKept(IdList*);
static void twReplaceNulls(Parse*, Table*, int, int);
static void twKeep(Parse*, Table*, IdList*, int, int, int, int, int, int);

/* stars.c */
static int twIsOrdered(const SrcItem*);
static const char *twTakeOrder(Parse*, SrcItem*);
static void twSetOrder(Parse*, SrcItem*, const char*);
static int twColumnAt(const SrcItem*, int);

/* adoption.c */
static int twGuardsParent(sqlite3*, const FKey*);
static void twRefuseAdoption(Parse*, const FKey*);

/* rowids.c. The first register and the cursor are zero on a connection that doesn't spill. */
typedef struct TwRowids { int regSet, reg, iCur; } TwRowids;
static TwRowids twOpenRowids(Parse*, int);
static void twAddRowid(Vdbe*, TwRowids, int);
static int twReadRowid(Vdbe*, TwRowids, int);
static int twTestRowid(Parse*, TwRowids, int, int);
static void twRandomRowid(sqlite3*, i64*);
