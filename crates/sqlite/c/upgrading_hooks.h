/* What upgrading.patch calls, from upgrading.c. */

static void twRenameOwnColumn(Parse*, RenameCtx*, Expr*);
static void twRenameListedColumn(Parse*, RenameCtx*, IdList*);
static void twAwaitSubtypes(Parse*, Table*);
static int twTakeSubtype(Parse*, Table*, int, int);
