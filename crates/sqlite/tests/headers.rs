//! No compiler sees both a hook's declaration in `c/` and its definition in `src/`, so this does.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

/// By a hook's name, its arguments' types and then its result's, in Rust's words or as "pointer".
type Signatures<'a> = BTreeMap<&'a str, Vec<&'a str>>;

const PLAIN_TYPES: [(&str, &str); 7] = [
    ("void", ""),
    ("_Bool", "bool"),
    ("u8", "u8"),
    ("int", "i32"),
    ("i64", "i64"),
    ("uptr", "usize"),
    ("TwRowids", "Rowids"),
];

fn read_all(path: &Path, extension: &str) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|it| read_all(&it.unwrap().path(), extension)).collect(),
        _ if path.extension().is_some_and(|it| it == extension) => {
            fs::read_to_string(path).unwrap()
        }
        _ => String::new(),
    }
}

fn declared(line: &str) -> Option<(&str, Vec<&str>)> {
    let (start, arguments) = line.strip_suffix(");")?.split_once('(')?;
    let (result, name) = start.split_at(start.rfind([' ', '*'])? + 1);
    let in_rust = |c: &str| match c.contains('*') {
        true => "pointer",
        false => PLAIN_TYPES.iter().find(|it| it.0 == c.trim()).expect(line).1,
    };
    Some((
        name,
        arguments.split(',').filter(|it| *it != "void").chain([result]).map(in_rust).collect(),
    ))
}

/// The text starts with the name that the hook is exported under.
fn defined(text: &str) -> Option<(&str, Vec<&str>)> {
    let (name, rest) = text.split_once('"')?;
    let (arguments, rest) = rest.split_once('(')?.1.split_once(')')?;
    let result = rest.split_once('{')?.0.trim().trim_start_matches("->");
    let kinds = arguments.split(',').filter_map(|it| Some(it.split_once(':')?.1)).chain([result]);
    let plain = |kind: &str| PLAIN_TYPES.iter().find(|it| it.1 == kind.trim());
    Some((name, kinds.map(|kind| plain(kind).map_or("pointer", |it| it.1)).collect()))
}

#[test]
fn the_headers_declare_the_hooks_as_they_are_defined() {
    let (headers, source) = (read_all(Path::new("c"), "h"), read_all(Path::new("src"), "rs"));
    let lines = headers.lines().filter(|it| !it.starts_with("static "));
    let in_c: Signatures = lines.filter_map(declared).collect();
    let in_rust: Signatures =
        source.split("export_name = \"").skip(1).filter_map(defined).collect();
    assert_eq!(in_c["twStops"], ["i64", "bool"]);
    for name in in_c.keys().chain(in_rust.keys()) {
        assert_eq!(in_c.get(name), in_rust.get(name), "{name}");
    }
}
