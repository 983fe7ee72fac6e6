/* What clients.patch calls, from clients.c. */

static int twTakeCollation(Column*, const char*);
static const char *twCollationOf(Parse*, const Expr*, Column*);
static void twHideFromPlanner(Index*);
static void twTakeFormerKey(Index*);
static int twIsKeyHere(Parse*, const Index*, int, int, int);
static void twTakeNewerKey(Parse*, Index*, const Token*);
static void twCheckFormerKeys(Parse*, Table*, int, int, int);
static int twStartKeyCheck(Parse*, Index*, int, int, int, int, const Upsert*, int);
static void twCheckNewerKeys(Parse*, Table*, int, const int*, int, const Upsert*);
static int twFires(Parse*, const Trigger*, int);
static int twIsHiddenKey(const FKey*);

/* These are in src/clients.rs. */
int tidewater_is_hidden(const char *zName);
int tidewater_is_unlisted(const char *zIndex);
u8 tidewater_marked_collation(const char *zName);
const char *tidewater_client_collation(u8 marked, int isInSchema, int isInTrigger);
int tidewater_is_former_key(const char *zName);
int tidewater_is_newer_key(const char *zText, unsigned nText);
int tidewater_resolves_conflicts(int isUpdate, int isInTrigger, int isUpsert, int skipsOrReplaces);
int tidewater_fires(const char *zTrigger, int isInTrigger, int onError, int isUpsert, int hasTarget,
    int doesUpdate);
