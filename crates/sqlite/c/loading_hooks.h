/* What loading.patch calls, from loading.c. */

static int twIsGiven(Parse*, Table*, int);
static void twSkipGenerated(Parse*, Table*, int);
static int twSkipsConstructor(sqlite3*, Table*);
static void twRefuseOtherLike(Parse*, Table*, Index*);
static int twStaysReal(Mem*);
