/* What upgrading.patch calls, in src/upgrading.rs. */

void twRenameOwnColumn(Parse*, RenameCtx*, Expr*);
void twRenameListedColumn(Parse*, RenameCtx*, IdList*);
void twAwaitSubtypes(Parse*, Table*);
_Bool twTakeSubtype(Parse*, Table*, int, int);
