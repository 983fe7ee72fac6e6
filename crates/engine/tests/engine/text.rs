//! The engine reads SQL text as SQLite does, whatever stands between its tokens or within them.

use crate::support::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidewater_engine::Engine;
use tidewater_model::sql::Command;

/// Each gap between two tokens is a space.
const SCRIPT: &str = " CREATE TABLE t ( a , [b;] ) ; \
    CREATE TRIGGER r AFTER INSERT ON t BEGIN UPDATE t SET a = CASE WHEN a THEN a + 1 END ; END ; \
    INSERT INTO t VALUES ( 1_0 , ';''' ) , ( 0x1F , x'3b' ) ; ; \
    PRAGMA recursive_triggers = 0x1 ; ALTER TABLE t ADD \"c;\" DEFAULT 2.5e0 ; \
    CREATE VIRTUAL TABLE f USING fts4 ( a ; b ) ; INSERT INTO t ( `c;` ) VALUES ( 3 ) ; ";
const STATE: [&str; 3] = [
    "SELECT type, name FROM sqlite_schema ORDER BY name",
    "PRAGMA recursive_triggers",
    "SELECT * FROM t",
];

fn oddities() -> Vec<String> {
    let others = ["\u{feff}", "\u{a0}", "\u{85}", "\u{2028}", "é", "/*;*/", "--;\n", "/*", "$a(;)"];
    (1..128u8).map(|byte| char::from(byte).into()).chain(others.map(String::from)).collect()
}

fn compare(engine: &Engine, script: &str) -> bool {
    let mut twin = Twin::new(engine);
    let has_run = twin.run_script(script);
    twin.run(&STATE);
    twin.check();
    has_run
}

#[test]
fn every_character_before_a_statement_or_between_words_means_what_it_does_to_sqlite() {
    let engine = Engine::new();
    assert!(compare(&engine, SCRIPT));
    for odd in oddities() {
        for gap in [odd.clone(), format!(" {odd}"), format!(" {odd} ")] {
            for word in ["CREATE TABLE", "PRAGMA", "TRIGGER", "ALTER"] {
                compare(&engine, &SCRIPT.replace(&format!(" {word}"), &format!("{gap}{word}")));
            }
        }
    }
}

#[test]
fn scripts_with_odd_characters_anywhere_do_what_they_do_in_sqlite() {
    let (mut random, engine, oddities) = (StdRng::seed_from_u64(1), Engine::new(), oddities());
    let spaces = [" \u{b}", " \u{feff}", "\u{c}", "\r\n", "/**/"];
    // SQLite passes over a pragma that is misspelt, where the engine refuses it.
    let (plain, mut whole) = (SCRIPT.replace("PRAGMA recursive_triggers = 0x1", ""), 0);
    for _ in 0..1000 {
        let mut script = String::new();
        for letter in plain.chars() {
            if random.random_ratio(1, 300) {
                script += oddities.choose(&mut random).unwrap();
            }
            if letter == ' ' && random.random_ratio(1, 4) {
                script += spaces.choose(&mut random).unwrap();
            } else {
                script.push(letter);
            }
        }
        whole += u32::from(compare(&engine, &script));
    }
    assert!(whole > 200, "{whole}");
}

#[test]
fn no_part_of_a_text_is_dropped() {
    let mut home = Home::with("CREATE TABLE t(a); INSERT INTO t VALUES (1), (2)");
    for sql in ["DELETE FROM t\0 WHERE a = 1", "DELETE FROM t -- \0\nWHERE a = 1"] {
        assert_eq!(home.code(sql), "SQL_PARSE_ERROR");
        assert!(home.send(vec![Command::Sequence(sql.into())])[0].is_err());
    }
    assert_eq!(home.code("DELETE \u{b}FROM t; SELECT 1"), "SQL_MANY_STATEMENTS");
    assert_eq!(home.value("; SELECT count(*) FROM t; ; -- all"), 2.into());
}

#[test]
fn a_switch_reads_its_value_as_sqlite_does() {
    let mut twin = Twin::new(&Engine::new());
    for value in "1.0 0x1 0.5 0x0 1e0 -1 +1 256 4294967296 '1x' 'on' full yes no 00 true".split(' ')
    {
        twin.run(&[format!("PRAGMA foreign_keys = {value}"), "PRAGMA foreign_keys".into()]);
    }
}

#[test]
fn a_name_that_is_not_utf8_fails_its_statement() {
    let mut home = Home::with("CREATE TABLE t(a)");
    for pragma in ["table_info", "index_list", "foreign_key_check", "integrity_check"] {
        let sql = format!("SELECT * FROM pragma_{pragma}(CAST(x'ff' AS TEXT))");
        assert!(home.sql(&sql).unwrap_err().message.contains("UTF-8"), "{sql}");
    }
}
