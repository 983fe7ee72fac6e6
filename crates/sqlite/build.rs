//! Compiles the SQLite source that `libsqlite3-sys` ships, with our options and the patches in `c/`.

mod shims;

use std::path::PathBuf;
use std::{env, fs};

include!("options.rs");

const PATCHES: &str = "hooks limits guards loading versions journals damage earlier rowids stars records children stored upgrading clients picked conflicts replanning unlisted unnoticed estimates replacing displaced";
/// Patches for SQLite's own faults. Each names the commit that makes it needless.
const FAULTS: &str = "c/faults";

fn main() {
    let folder = env::var("DEP_SQLITE3_INCLUDE").expect("libsqlite3-sys names its source");
    let out = PathBuf::from(env::var("OUT_DIR").expect("Cargo names a folder"));
    let mut patched =
        fs::read_to_string(format!("{folder}/sqlite3.c")).expect("SQLite's source is there");
    let faults = fs::read_dir(FAULTS).expect("the folder is there");
    let mut faults =
        Vec::from_iter(faults.map(|it| it.expect("it can be read").path().display().to_string()));
    faults.sort();
    for name in faults.into_iter().chain(PATCHES.split(' ').map(|name| format!("c/{name}.patch"))) {
        let text = fs::read_to_string(&name).expect("the patch is there");
        let patch = diffy::Patch::from_str(&text).expect("it is a patch");
        patched = diffy::apply(&patched, &patch)
            .unwrap_or_else(|error| panic!("{name} must fit this SQLite: {error}"));
    }
    fs::write(out.join("patched.c"), patched).expect("Cargo's folder can be written");

    let mut build = cc::Build::new();
    for option in OPTIONS {
        build.flag(format!("-D{option}"));
    }
    let is_checked = env::var_os("CARGO_FEATURE_CHECKED").is_some();
    fs::write(out.join("shims.c"), shims::source(is_checked)).expect("it can be written");
    if is_checked {
        build.define("SQLITE_DEBUG", None).flag("-fsanitize=address,undefined");
        build.flag("-fno-sanitize-recover=all");
        println!("cargo:rustc-link-lib=asan\ncargo:rustc-link-lib=ubsan");
    }
    // scripts/release has GCC count what a benchmark runs, and then optimise for that.
    println!("cargo:rerun-if-env-changed=TIDEWATER_SQLITE_GUIDANCE");
    if let Ok(flag) = env::var("TIDEWATER_SQLITE_GUIDANCE")
        && build.get_compiler().is_like_gnu()
    {
        build.flags([&*flag, "-fprofile-correction", "-fprofile-partial-training"]);
        println!("cargo:rustc-link-lib=gcov");
    }
    build
        // Schema versions hide the columns that they don't know.
        .define("SQLITE_ENABLE_HIDDEN_COLUMNS", None)
        .file("c/tidewater.c")
        .include("c")
        .include(out)
        .opt_level(if is_checked { 0 } else { 2 })
        .warnings(false)
        // Linked whole, it defines every symbol before the linker looks at the stock build.
        .link_lib_modifier("+whole-archive")
        .compile("tidewater_sqlite3");
    println!("cargo:rerun-if-changed=c");
}
