//! Steps through the texts that SQLite may read as one number, in the order of an index of text. So a
//! few seeks find `'007'`, `' 7'` and `'0.7e1'` among any number of other keys.

use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use rusqlite::types::ValueRef;

/// Takes a number, a text and a collation. It gives a later text before which no further spelling of
/// the number comes, or NULL if none is left.
pub const NEXT_SPELLING: &str = "__hidden__next_spelling";

/// All that a number is written with, in order.
const ALPHABET: &[u8] = b"\t\n\x0b\x0c\r +-.0123456789Ee";
const SPACES: &[u8] = ALPHABET.split_at(6).0;

/// Does nothing unless `sql` calls it.
pub fn define_next_spelling(connection: &Connection, sql: &str) -> rusqlite::Result<()> {
    let is_defined = || connection.prepare(&format!("SELECT {NEXT_SPELLING}(0, 0, 0)")).is_ok();
    if !sql.contains(NEXT_SPELLING) || is_defined() {
        return Ok(());
    }
    let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
    connection.create_scalar_function(
        NEXT_SPELLING,
        3,
        flags | FunctionFlags::SQLITE_UTF8,
        |call| {
            let [text, collation] =
                [1, 2].map(|at| call.get_raw(at).as_bytes().unwrap_or_default());
            Ok(Number::new(call.get_raw(0)).and_then(|it| it.next_spelling(text, collation)))
        },
    )
}

struct Number {
    is_negative: bool,
    /// The significant digits of its spellings lie between these, which zeros follow. Around a power
    /// of ten, `least` begins with nines.
    least: Vec<u8>,
    most: Vec<u8>,
}

impl Number {
    fn new(value: ValueRef<'_>) -> Option<Self> {
        let (is_negative, ends) = match value {
            ValueRef::Integer(0) | ValueRef::Real(0.0) => (false, [""; 2].map(String::from)),
            ValueRef::Integer(n) if n.unsigned_abs() > 1 << f64::MANTISSA_DIGITS => {
                (n < 0, [n; 2].map(|it| it.to_string()))
            }
            ValueRef::Integer(n) => return Self::new(ValueRef::Real(n as f64)),
            ValueRef::Real(x) if x.abs() >= f64::MAX => (x < 0.0, ["1", ":"].map(String::from)),
            ValueRef::Real(x) => {
                (x < 0.0, [x.abs().next_down(), x.abs().next_up()].map(|it| format!("{it:.20e}")))
            }
            _ => return None,
        };
        let [least, most] = ends.map(|it| significant(it.as_bytes()));
        Some(Self { is_negative, least, most })
    }

    fn next_spelling(&self, text: &[u8], collation: &[u8]) -> Option<String> {
        let mut text = if collation == b"NOCASE" { text.to_ascii_lowercase() } else { text.into() };
        while collation == b"RTRIM" && text.pop_if(|it| *it == b' ').is_some() {}
        // Each beginning of a beginning is one too.
        let longest =
            Vec::from_iter(1..=text.len()).partition_point(|n| self.may_begin(&text[..*n]));
        let mut next = (0..=longest).rev().find_map(|kept| {
            let later = ALPHABET.iter().filter(|it| Some(*it) > text.get(kept));
            later.map(|it| [&text[..kept], &[*it]].concat()).find(|it| self.may_begin(it))
        })?;
        if collation == b"RTRIM" && next.ends_with(b" ") {
            next.push(1);
        }
        String::from_utf8(next).ok()
    }

    /// It errs towards yes.
    fn may_begin(&self, text: &[u8]) -> bool {
        let text = &text[text.iter().take_while(|it| SPACES.contains(it)).count()..];
        let Some(first) = text.first() else { return true };
        let unsigned = &text[usize::from(b"+-".contains(first))..];
        let length = unsigned.iter().take_while(|it| it.is_ascii_digit() || **it == b'.').count();
        let (mut digits, rest) = (significant(&unsigned[..length]), &unsigned[length..]);
        if let Some(next) = rest.first() {
            let may_follow = SPACES.contains(next) || b"Ee".contains(next);
            if length == 0 || !may_follow || !rest.iter().all(|it| ALPHABET.contains(it)) {
                return false;
            }
            digits.resize(digits.len().max(self.most.len()), b'0');
        }
        ((*first == b'-') == self.is_negative || self.most.is_empty()) && self.may_have(&digits)
    }

    fn may_have(&self, first_digits: &[u8]) -> bool {
        let [to_least, to_most] = [&self.least, &self.most].map(|end| {
            let padded = end.iter().chain(std::iter::repeat(&b'0'));
            first_digits.iter().cmp(padded.take(first_digits.len()))
        });
        match self.least <= self.most {
            true => to_least.is_ge() && to_most.is_le(),
            false => to_least.is_ge() || to_most.is_le(),
        }
    }
}

/// The digits before any exponent, from the first that isn't zero.
fn significant(number: &[u8]) -> Vec<u8> {
    let digits = number.iter().take_while(|it| **it != b'e').filter(|it| !b"-.".contains(it));
    digits.copied().skip_while(|it| *it == b'0').collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_step_passes_a_text_that_sqlite_reads_as_the_number() {
        let connection = Connection::open_in_memory().unwrap();
        define_next_spelling(&connection, NEXT_SPELLING).unwrap();
        let texts = r#"CREATE TABLE texts AS WITH t(x) AS (
              SELECT '' UNION ALL SELECT x || value FROM t,
                json_each('[" ", "\t", "+", "-", ".", "0", "1", "7", "e", "E", "Z"]') WHERE length(x) < 4
            ) SELECT x FROM t UNION VALUES ('0.69999999999999996'), ('0.99999999999999999999'),
              ('09007199254740993'), ('7e999')"#;
        connection.execute_batch(texts).unwrap();
        for collation in ["BINARY", "NOCASE", "RTRIM"] {
            for number in ["0", "1", "7", "-7", "10", "17", "0.7", "9007199254740993", "9e999"] {
                let select = format!(
                    "SELECT count(*), sum(x >= {NEXT_SPELLING}({number}, last, '{collation}') COLLATE {collation}
                       OR x = last COLLATE {collation})
                     FROM (SELECT x, lag(x) OVER (ORDER BY x COLLATE {collation}) AS last FROM texts)
                     WHERE CAST({number} AS NUMERIC) = x"
                );
                let (spellings, reached): (i64, i64) =
                    connection.query_row(&select, [], |row| row.try_into()).unwrap();
                assert_eq!(reached, spellings, "{number} by {collation}");
            }
        }
    }
}
