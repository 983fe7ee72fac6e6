//! Compiles the SQLite source that `libsqlite3-sys` ships, untouched.

include!("../sqlite/options.rs");

fn main() {
    let folder = std::env::var("DEP_SQLITE3_INCLUDE").expect("libsqlite3-sys names its source");
    let mut build = cc::Build::new();
    for option in OPTIONS {
        build.flag(format!("-D{option}"));
    }
    build.file("stock.c").include(folder).opt_level(0).warnings(false).compile("stock_sqlite3");
    println!("cargo:rerun-if-changed=stock.c");
}
