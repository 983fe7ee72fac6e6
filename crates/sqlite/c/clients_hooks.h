/* What clients.patch and unlisted.patch call, in src/clients.rs, client_keys.rs, converted_rows.rs and declared.rs. */

_Bool twTakeCollation(Column*, const char*);
const char *twCollationOf(Parse*, const Expr*, Column*);
void twHideFromPlanner(Index*);
void twTakeFormerKey(Index*);
_Bool twIsKeyHere(Parse*, const Index*, _Bool, u8, _Bool);
void twTakeNewerKey(Parse*, Index*, const Token*);
void twCheckFormerKeys(Parse*, Table*, int, int, u8);
u8 twStartKeyCheck(Parse*, Index*, int, int, u8, _Bool, const Upsert*, int);
void twCheckNewerKeys(Parse*, Table*, int, const int*, u8, const Upsert*);
_Bool twFires(Parse*, const Trigger*, u8);
int twRowFor(Parse*, const Trigger*, Table*, int, _Bool, int*);
_Bool twIsHiddenKey(const FKey*);
_Bool twIsUnlisted(const Index*);
int twListedColumns(sqlite3*, const Table*);
Table *twIndexedAsDeclared(Parse*, Table*);
Index *twIndexAsDeclared(Parse*, const char*, Index*);

/* What displaced.patch calls, in src/displaced.rs. */

int twDisplacing(Parse*);
void twDeleting(int);

/* What unnoticed.patch calls, in src/unnoticed.rs. */

_Bool twIsUnnoticed(sqlite3*, const Trigger*);
_Bool twHasDeclaredTrigger(sqlite3*, const Trigger*);

/* What replacing.patch calls, in src/replacing.rs. */

u8 twStepPolicy(Parse*, u8, u8);
void twStartReplacing(Parse*, Table*, Trigger*, _Bool, int, int, int, _Bool, u8, const Upsert*, int);
_Bool twSpareChildren(Parse*, Table*, const FKey*, Trigger*, int);
int twFinishReplacing(Parse*, Table*, Trigger*, int);
_Bool twFireUnseen(Parse*, Trigger*, Table*, int, u8, int);
