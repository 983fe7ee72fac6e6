/* What loading.patch, earlier.patch and stored.patch call, in src/loading.rs. */

_Bool twIsGiven(Parse*, Table*, int);
void twSkipGenerated(Parse*, Table*, int);
_Bool twSkipsConstructor(sqlite3*, Table*);
void twRefuseOtherLike(Parse*, Table*, Index*);
_Bool twStaysReal(Mem*);
void twConvertComputed(Parse*, Column*, int);
void twConvertStored(Parse*, Table*, int);
_Bool twLoadsDefault(sqlite3*, Table*, Column*, Mem*);
_Bool twMayComeOutOtherwise(sqlite3*, Table*, int);
