//! The functions that stand in for SQLite's own, against SQLite's own.

use crate::support::*;
use rand::prelude::*;
use tidewater_engine::Engine;

/// Wildcards, letters in both cases, digits, and every way for UTF-8 to be right or wrong.
const PIECES: [&[u8]; 30] = [
    b"a",
    b"a",
    b"a",
    b"A",
    b"b",
    b"B",
    b"%",
    b"%",
    b"_",
    b"*",
    b"*",
    b"?",
    b"[",
    b"]",
    b"^",
    b"-",
    b"\\",
    b" ",
    b"0",
    b"f",
    b"\0",
    "é".as_bytes(),
    "É".as_bytes(),
    "\u{1f30a}".as_bytes(),
    "\u{fffd}".as_bytes(),
    b"\xc3",
    b"\xa9",
    b"\xc1\x81",
    b"\xed\xa0\x80",
    b"\xff\xbf\xbf\xbf\xbf\xbf\xbf",
];

/// Values of one round draw on a few pieces, so that they often match.
fn value(random: &mut StdRng, pieces: &[&[u8]], longest: usize) -> String {
    let length = random.random_range(0..=longest);
    let bytes = (0..length).flat_map(|_| pieces.choose(random).unwrap().iter());
    let blob = format!("x'{}'", bytes.map(|byte| format!("{byte:02x}")).collect::<String>());
    match random.random_range(0..30) {
        0 => ["NULL", "0", "100", "-0.5"].choose(random).unwrap().to_string(),
        1..4 => blob,
        _ => format!("CAST({blob} AS TEXT)"),
    }
}

#[test]
fn they_give_the_answers_and_errors_that_sqlite_does() {
    let (mut twin, mut random) = (Twin::new(&Engine::new()), StdRng::seed_from_u64(1));
    let rounds = std::env::var("FUNCTION_ROUNDS").map_or(4000, |it| it.parse().unwrap());
    for round in 0..rounds {
        if round % 500 == 0 {
            twin.run(&[format!("PRAGMA case_sensitive_like = {}", round / 500 % 2)]);
        }
        let mut pieces: Vec<_> = PIECES.choose_multiple(&mut random, 3).copied().collect();
        let [text, part, sign] = [7, 3, 1].map(|longest| value(&mut random, &pieces, longest));
        let signs: [&[&[u8]]; 3] = [&[b"%", b"_"], &[b"*", b"?"], &[b"[", b"]", b"-", b"^", b"*"]];
        pieces.extend(signs[round % 3]);
        let pattern = value(&mut random, &pieces, 6);
        let calls = [
            format!("{text} LIKE {pattern}"),
            format!("{text} LIKE {pattern} ESCAPE {sign}"),
            format!("{text} LIKE {pattern} ESCAPE '{}'", ["%", "_"][round % 2]),
            format!("{text} GLOB {pattern}"),
            format!("{sign} GLOB '[' || {pattern} || ']'"),
            format!("instr({text}, {part})"),
            format!("instr(CAST({text} AS BLOB), CAST({part} AS BLOB))"),
            format!("replace({text}, {part}, {sign})"),
            format!("{}({text}, {part})", ["trim", "ltrim", "rtrim"][round % 3]),
            format!("unhex({text}, {part})"),
        ];
        twin.run(&calls.map(|call| format!("SELECT typeof(x), hex(x) FROM (SELECT {call} AS x)")));
    }
    twin.run(&["SELECT 'a' LIKE hex(zeroblob(25001))", "SELECT 'a' LIKE hex(zeroblob(25000))"]);
}

#[test]
fn they_use_indexes_and_may_stand_in_a_schema() {
    let mut twin = Twin::new(&Engine::new());
    twin.run(&[
        "CREATE TABLE t(a TEXT CHECK (a NOT GLOB '*;*'), b TEXT COLLATE NOCASE, c AS (instr(a, 'x')))",
        "CREATE INDEX by_a ON t(a)",
        "CREATE INDEX by_b ON t(b)",
        "CREATE INDEX trimmed ON t(replace(trim(a, '-'), 'x', '')) WHERE a LIKE '-%'",
        "INSERT INTO t VALUES ('-ax-', 'Bx'), ('ab', 'b_'), ('Ab', 'c')",
        "INSERT INTO t VALUES (';', '')",
    ]);
    for is_sensitive in [false, true, false] {
        twin.run(&[format!("PRAGMA case_sensitive_like = {is_sensitive}")]);
        for test in ["a LIKE 'a%'", "b LIKE 'b%'", "a GLOB 'a*'", "b LIKE 'b!_%' ESCAPE '!'"] {
            let select = format!("SELECT * FROM t WHERE {test}");
            twin.run(&[format!("EXPLAIN QUERY PLAN {select}"), select]);
        }
    }
    twin.check();
}

#[test]
fn a_search_for_a_long_part_of_a_long_text_is_answered() {
    let mut home = Home::with("SELECT 1");
    let (text, part) = ("hex(zeroblob(4000000))", "hex(zeroblob(2000000)) || '1'");
    assert_eq!(home.value(&format!("SELECT instr({text}, {part})")), 0.into());
    assert_eq!(
        home.value(&format!("SELECT length(replace({text}, {part}, ''))")),
        8_000_000.into()
    );
    assert_eq!(home.code(&format!("SELECT replace({text}, '0', {part})")), "SQLITE_TOOBIG");
}
