/* SQLite with every symbol private, so that one program can hold it beside the patched build.
** Each function that the tests call is handed out as a pointer under another name. */

#define SQLITE_API static
#define SQLITE_EXTERN
#include "sqlite3.c"

#define EXPORT(name) __typeof__(sqlite3_##name) *const stock_##name = sqlite3_##name;

EXPORT(open)
EXPORT(close)
EXPORT(db_config)
EXPORT(errmsg)
EXPORT(get_autocommit)
EXPORT(prepare_v2)
EXPORT(step)
EXPORT(finalize)
EXPORT(column_count)
EXPORT(column_name)
EXPORT(column_type)
EXPORT(column_int64)
EXPORT(column_double)
EXPORT(column_blob)
EXPORT(column_bytes)
