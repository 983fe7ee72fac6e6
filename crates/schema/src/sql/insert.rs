//! The parts of an `INSERT` or `REPLACE`.

use super::Tokens;
use super::tokens::Span;

pub struct Insert {
    pub table: String,
    /// The word after `OR`, in capitals.
    pub on_conflict: Option<String>,
    /// The list of columns with its parentheses, or an empty span where it would be.
    pub column_list: Span,
    /// `VALUES …`, `SELECT …` or `DEFAULT VALUES`.
    pub source: Span,
}

impl Insert {
    /// Reads the insert that starts at `at`, if one does.
    pub fn at(tokens: &Tokens, mut at: usize) -> Option<Self> {
        let on_conflict = if tokens.eat(&mut at, &["INSERT", "OR"]) {
            at += 1;
            Some(tokens.word(at - 1).to_ascii_uppercase())
        } else if !tokens.follows(at, &["OR"]) && tokens.eat(&mut at, &["REPLACE"]) {
            Some("REPLACE".to_owned())
        } else {
            tokens.eat(&mut at, &["INSERT"]).then_some(None)?
        };
        tokens.eat(&mut at, &["INTO"]).then_some(())?;
        let table = tokens.eat_name(&mut at);
        at += if tokens.is(at, "AS") { 2 } else { 0 };
        let column_list = at..if tokens.is(at, "(") { tokens.after(at) } else { at };
        let source = tokens.until(column_list.end, |at| {
            tokens.is(at, "RETURNING") || (tokens.is(at, "ON") && tokens.is(at + 1, "CONFLICT"))
        });
        (!source.is_empty()).then_some(Self { table, on_conflict, column_list, source })
    }

    /// Reads a whole statement, if it is an insert.
    pub fn of(tokens: &Tokens) -> Option<Self> {
        let is_insert = tokens.is_any(0, &["INSERT", "REPLACE", "WITH"]);
        tokens.level(tokens.all()).take_while(|_| is_insert).find_map(|at| Self::at(tokens, at))
    }

    pub fn columns(&self, tokens: &Tokens) -> Option<Vec<String>> {
        (!self.column_list.is_empty()).then(|| tokens.names_in(self.column_list.start))
    }
}
