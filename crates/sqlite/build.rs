//! Compiles the unmodified SQLite source that `libsqlite3-sys` ships, with our options.

const OPTIONS: &[&str] = &[
    // Schema versions hide the columns that they don't know.
    "SQLITE_ENABLE_HIDDEN_COLUMNS",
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

fn main() {
    let folder = std::env::var("DEP_SQLITE3_INCLUDE").expect("libsqlite3-sys names its source");
    let mut build = cc::Build::new();
    for option in OPTIONS {
        build.flag(format!("-D{option}"));
    }
    build
        .file(format!("{folder}/sqlite3.c"))
        .opt_level(2)
        .warnings(false)
        // Linked whole, it defines every symbol before the linker looks at the stock build.
        .link_lib_modifier("+whole-archive")
        .compile("tidewater_sqlite3");
    println!("cargo:rerun-if-changed=build.rs");
}
