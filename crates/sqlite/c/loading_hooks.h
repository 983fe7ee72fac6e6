/* What loading.patch, earlier.patch and stored.patch call, from loading.c. */

static int twIsGiven(Parse*, Table*, int);
static void twSkipGenerated(Parse*, Table*, int);
static int twSkipsConstructor(sqlite3*, Table*);
static void twRefuseOtherLike(Parse*, Table*, Index*);
static int twStaysReal(Mem*);
static void twConvertComputed(Parse*, Column*, int);
static void twConvertStored(Parse*, Table*, int);
static int twLoadsDefault(sqlite3*, Table*, Column*, Mem*);
static int twMayComeOutOtherwise(sqlite3*, Table*, int);
