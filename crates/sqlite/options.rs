// What SQLite is compiled with. The stock build that tests compare with has the same, without
// hidden columns.

const OPTIONS: &[&str] = &[
    // Change capture.
    "SQLITE_ENABLE_PREUPDATE_HOOK",
    // Counting allocations takes a lock that every connection shares.
    "SQLITE_DEFAULT_MEMSTATUS=0",
    // What `rusqlite` and its users expect.
    "SQLITE_DEFAULT_FOREIGN_KEYS=1",
    "SQLITE_ENABLE_COLUMN_METADATA",
    "SQLITE_ENABLE_FTS3",
    "SQLITE_ENABLE_FTS3_PARENTHESIS",
    "SQLITE_ENABLE_FTS5",
    "SQLITE_ENABLE_MATH_FUNCTIONS",
    "SQLITE_ENABLE_RTREE",
    "SQLITE_OMIT_SHARED_CACHE",
    "SQLITE_SOUNDEX",
    "SQLITE_THREADSAFE=2",
    "SQLITE_USE_ALLOCA",
    "SQLITE_USE_URI",
    "HAVE_ISNAN",
    "HAVE_LOCALTIME_R",
    "HAVE_USLEEP",
];
