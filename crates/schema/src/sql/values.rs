//! A statement without its values, for logs and reports, which must not hold customers' data.

use super::Tokens;
use super::tokens::Span;
use std::collections::HashSet;

const READ_BYTES: usize = 4000;
/// What follows one of these is a name, whatever its quotes.
const BEFORE_NAME: [&str; 14] = [
    ".",
    "FROM",
    "JOIN",
    "INTO",
    "UPDATE",
    "SET",
    "AS",
    "TABLE",
    "INDEX",
    "VIEW",
    "TRIGGER",
    "COLUMN",
    "EXISTS",
    "REFERENCES",
];

/// The start of a statement on one line, without comments and with `?` for each literal. A list of
/// values becomes one `?`, and so do its rows, so that their number makes no other text.
///
/// SQLite takes a word in double quotes for a string if no column has that name. So such a word is
/// kept only where the grammar allows nothing but a name.
pub fn without_values(sql: &str) -> String {
    let tokens = Tokens::new(&sql[..sql.floor_char_boundary(READ_BYTES)]);
    let (mut text, mut columns) = (String::new(), HashSet::new());
    for at in tokens.all() {
        columns.extend(written_columns(&tokens, at));
        if at > 0 && tokens.bytes(at - 1..at).end < tokens.bytes(at..at + 1).start {
            text.push(' ');
        }
        text += if is_value(&tokens, at, columns.contains(&at)) { "?" } else { tokens.word(at) };
        for (list, repeat) in [("?, ?", 3), ("?,?", 2), ("(?), (?)", 5), ("(?),(?)", 4)] {
            text.truncate(text.len() - if text.ends_with(list) { repeat } else { 0 });
        }
    }
    text
}

/// Where the columns are named that an `INSERT` or an `UPDATE` writes, if their list starts at `at`.
fn written_columns(tokens: &Tokens<'_>, at: usize) -> Vec<usize> {
    let table_end = at + if tokens.is(at + 2, ".") { 4 } else { 2 };
    let list = if tokens.is(at, "SET") {
        // Only malformed SQL has another `SET` first. If that didn't end the list, each would read all the rest.
        let ends = ["FROM", "WHERE", "RETURNING", "ORDER", "LIMIT", "ON", "SET"];
        tokens.until(at + 1, |at| tokens.is_any(at, &ends))
    } else if tokens.is(at, "INTO") && !tokens.follows(at, &["VACUUM"]) && tokens.is(table_end, "(")
    {
        tokens.inside(table_end)
    } else {
        return Vec::new();
    };
    let is_column =
        |item: &Span| item.len() == 1 && tokens.is(at, "INTO") || tokens.is(item.start + 1, "=");
    tokens.list(list).into_iter().filter(is_column).map(|item| item.start).collect()
}

fn is_value(tokens: &Tokens<'_>, at: usize, is_written_column: bool) -> bool {
    if tokens.word(at).starts_with('"') && !tokens.is_unreadable(at) {
        let follows_operator = at > 0 && tokens.follows(at - 1, &["DISTINCT", "VACUUM"]);
        let is_name = is_written_column
            || tokens.follows(at, &BEFORE_NAME) && !follows_operator
            || tokens.is_any(at + 1, &[".", "("]);
        return !is_name;
    }
    if tokens.is(at, "NULL") {
        return !tokens.follows(at, &["IS", "NOT"]);
    }
    tokens.is_literal(at) || tokens.is_unreadable(at) || tokens.is_any(at, &["TRUE", "FALSE"])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_list_of_columns_is_read_twice() {
        let sql = "UPDATE t ".to_owned() + &"SET a = 1, ".repeat(100);
        let tokens = Tokens::new(&sql);
        assert_eq!(tokens.all().flat_map(|at| written_columns(&tokens, at)).count(), 100);
    }

    #[test]
    fn no_value_is_left() {
        let cases = [
            (
                "UPDATE jobs SET note = 'it''s',\n cost=1.5e3 /* Ann */ WHERE key = x'00' OR id = :id",
                "UPDATE jobs SET note = ?, cost=? WHERE key = ? OR id = :id",
            ),
            (
                "INSERT INTO t(a, b) VALUES (1, 'x'), (0x1F, NULL) -- Ann",
                "INSERT INTO t(a, b) VALUES (?)",
            ),
            (
                "SELECT a FROM t WHERE b IN (?,?,?) AND c IS NULL",
                "SELECT a FROM t WHERE b IN (?) AND c IS NULL",
            ),
            (
                r#"SELECT "a", f("a@b.c") FROM "t" WHERE "b" = "Ann" AND "c" = "u"."c" OR d IN (1, "Bo")"#,
                r#"SELECT ?, f(?) FROM "t" WHERE ? = ? AND ? = "u"."c" OR d IN (?)"#,
            ),
            (
                r#"SELECT lower("Ann") AS "a", "t"."b" FROM "t" WHERE "Bo" = c AND d IS DISTINCT FROM "Cy""#,
                r#"SELECT lower(?) AS "a", "t"."b" FROM "t" WHERE ? = c AND d IS DISTINCT FROM ?"#,
            ),
            (
                r#"INSERT INTO main."t"("a", "b") SELECT "Ann", 1 + "Bo" UNION SELECT "Cy" = x, 2"#,
                r#"INSERT INTO main."t"("a", "b") SELECT ? + ? UNION SELECT ? = x, ?"#,
            ),
            (
                r#"UPDATE "t" SET "a" = f(b, "Ann" = c), "d" = "Bo" RETURNING e, "Cy" = e"#,
                r#"UPDATE "t" SET "a" = f(b, ? = c), "d" = ? RETURNING e, ? = e"#,
            ),
            (
                r#"INSERT INTO "t" VALUES ("Ann"), ("Bo") RETURNING "a""#,
                r#"INSERT INTO "t" VALUES (?) RETURNING ?"#,
            ),
            (r#"UPDATE t SET SET "a" = 1, "b" = "Bo""#, r#"UPDATE t SET SET "a" = ?, "b" = ?"#),
            ("SELECT 4111x, secret", "SELECT ?"),
            ("SELECT \"Ann", "SELECT ?"),
        ];
        cases.into_iter().for_each(|(sql, bare)| assert_eq!(without_values(sql), bare));
        assert_eq!(without_values(&format!("SELECT '{}'", "é ".repeat(9000))), "SELECT ?");
    }
}
