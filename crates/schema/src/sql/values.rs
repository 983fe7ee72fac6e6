//! A statement without its values, for logs and reports, which must not hold customers' data.

use super::Tokens;

const READ_BYTES: usize = 4000;
/// What follows one of these is a value, unless it is qualified or called.
const BEFORE_VALUE: [&str; 21] = [
    "=", "==", "!=", "<>", "<", "<=", ">", ">=", "||", "->", "->>", "IS", "LIKE", "GLOB", "MATCH",
    "REGEXP", "BETWEEN", "WHEN", "THEN", "ELSE", "DEFAULT",
];

/// The start of a statement on one line, without comments and with `?` for each literal. A list of
/// values becomes one `?`, and so do its rows, so that their number makes no other text.
pub fn without_values(sql: &str) -> String {
    let tokens = Tokens::new(&sql[..sql.floor_char_boundary(READ_BYTES)]);
    let (mut text, mut values_end) = (String::new(), 0);
    for at in tokens.all() {
        if tokens.is(at, "VALUES") {
            let is_over = |at| !tokens.is_any(at, &["(", ","]);
            values_end = values_end.max(tokens.until(at + 1, is_over).end);
        } else if tokens.is(at, "IN") && !tokens.is(at + 2, "SELECT") {
            values_end = values_end.max(tokens.after(at + 1));
        }
        if at > 0 && tokens.bytes(at - 1..at).end < tokens.bytes(at..at + 1).start {
            text.push(' ');
        }
        text += if is_value(&tokens, at, at < values_end) { "?" } else { tokens.word(at) };
        for (list, repeat) in [("?, ?", 3), ("?,?", 2), ("(?), (?)", 5), ("(?),(?)", 4)] {
            text.truncate(text.len() - if text.ends_with(list) { repeat } else { 0 });
        }
    }
    text
}

fn is_value(tokens: &Tokens<'_>, at: usize, is_among_values: bool) -> bool {
    let word = tokens.word(at);
    if let Some(quoted) = word.strip_prefix('"').filter(|_| !tokens.is_unreadable(at)) {
        // SQLite takes a quoted name that matches no column for a string.
        let is_qualified = tokens.follows(at, &["."]) || tokens.is_any(at + 1, &[".", "("]);
        let is_plain = quoted.chars().all(|it| it.is_alphanumeric() || "_\"".contains(it));
        let is_like_name = is_plain && !quoted.starts_with(char::is_numeric);
        return !is_qualified
            && (is_among_values || !is_like_name || tokens.follows(at, &BEFORE_VALUE));
    }
    if tokens.is(at, "NULL") {
        return !tokens.follows(at, &["IS", "NOT"]);
    }
    tokens.is_literal(at) || tokens.is_unreadable(at) || tokens.is_any(at, &["TRUE", "FALSE"])
}

#[cfg(test)]
mod tests {
    use super::without_values;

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
                r#"SELECT "a", f(?) FROM "t" WHERE "b" = ? AND "c" = "u"."c" OR d IN (?)"#,
            ),
            (
                r#"INSERT INTO "t" VALUES ("Ann"), ("Bo") RETURNING "a""#,
                r#"INSERT INTO "t" VALUES (?) RETURNING "a""#,
            ),
            ("SELECT 4111x, secret", "SELECT ?"),
            ("SELECT \"Ann", "SELECT ?"),
        ];
        cases.into_iter().for_each(|(sql, bare)| assert_eq!(without_values(sql), bare));
        assert_eq!(without_values(&format!("SELECT '{}'", "é ".repeat(9000))), "SELECT ?");
    }
}
