//! Compiles the SQLite source that `libsqlite3-sys` ships, with our options and the hooks in `c/`.

use std::path::PathBuf;
use std::{env, fs};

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
    let folder = env::var("DEP_SQLITE3_INCLUDE").expect("libsqlite3-sys names its source");
    let out = PathBuf::from(env::var("OUT_DIR").expect("Cargo names a folder"));
    let stock =
        fs::read_to_string(format!("{folder}/sqlite3.c")).expect("SQLite's source is there");
    let hooks = diffy::Patch::from_str(include_str!("c/hooks.patch")).expect("it is a patch");
    let patched = diffy::apply(&stock, &hooks).expect("hooks.patch must fit this SQLite");
    fs::write(out.join("patched.c"), patched).expect("Cargo's folder can be written");

    let mut build = cc::Build::new();
    for option in OPTIONS {
        build.flag(format!("-D{option}"));
    }
    build
        .file("c/tidewater.c")
        .include("c")
        .include(out)
        .opt_level(2)
        .warnings(false)
        // Linked whole, it defines every symbol before the linker looks at the stock build.
        .link_lib_modifier("+whole-archive")
        .compile("tidewater_sqlite3");
    println!("cargo:rerun-if-changed=c");
}
