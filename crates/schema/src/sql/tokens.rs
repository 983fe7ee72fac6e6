//! SQL as tokens that know their place, so that an edit leaves all other text as it was typed.
//! They come from SQLite's own tokenizer.

use super::effort::Tally;
use std::ops::Range;
use tidewater_sqlite::text::{self, TokenKind};

/// Copying a long name is worth more than one look.
const BYTES_TO_A_LOOK: usize = 32;

/// A run of tokens.
pub type Span = Range<usize>;

struct Token {
    kind: TokenKind,
    bytes: Range<usize>,
    /// The next token at the same depth of parentheses.
    next: usize,
}

pub struct Tokens<'a> {
    pub sql: &'a str,
    tokens: Vec<Token>,
    pub(super) tally: Tally,
}

impl<'a> Tokens<'a> {
    /// Text that can't be read becomes one last token, for SQLite to complain about.
    pub fn new(sql: &'a str) -> Self {
        let mut tokens: Vec<Token> = Vec::new();
        let mut open = Vec::new();
        for (kind, bytes) in text::tokens(sql) {
            let (next, word) = (tokens.len() + 1, &sql[bytes.clone()]);
            if word == "(" {
                open.push(tokens.len());
            } else if word == ")"
                && let Some(opening) = open.pop()
            {
                tokens[opening].next = next;
            }
            tokens.push(Token { kind, bytes, next });
        }
        Self { sql, tokens, tally: Tally::default() }
    }

    /// The memory that the tokens of `sql` and the list of its statements take. Counting takes only
    /// a copy of the text.
    pub fn memory_bytes(sql: &str) -> usize {
        text::tokens(sql).count() * (size_of::<Token>() + size_of::<usize>())
    }

    /// The first `count` tokens of `sql`, and of what follows each of its semicolons. Finding them
    /// takes only a copy of the text.
    pub fn starts(sql: &str, count: usize) -> impl Iterator<Item = &str> {
        let mut tokens = text::tokens(sql).map(|(_, bytes)| bytes);
        let is_inside = move |bytes: &Range<usize>| &sql[bytes.clone()] != ";";
        std::iter::from_fn(move || {
            let first = tokens.find(is_inside)?;
            let rest = tokens.by_ref().take_while(is_inside).zip(1..);
            let last = rest.filter(|(_, at)| *at < count).last();
            Some(&sql[first.start..last.map_or(first.end, |(bytes, _)| bytes.end)])
        })
    }

    pub fn all(&self) -> Span {
        0..self.tokens.len()
    }

    #[inline]
    fn get(&self, at: usize) -> Option<&Token> {
        self.tally.look();
        self.tokens.get(at)
    }

    /// Empty past the end.
    pub fn word(&self, at: usize) -> &'a str {
        self.get(at).map_or("", |token| &self.sql[token.bytes.clone()])
    }

    /// Whether the token is this keyword or sign.
    #[inline]
    pub fn is(&self, at: usize, word: &str) -> bool {
        let bytes = self.get(at).map_or(0..0, |token| token.bytes.clone());
        bytes.len() == word.len()
            && self.sql.as_bytes()[bytes].eq_ignore_ascii_case(word.as_bytes())
    }

    pub fn is_any(&self, at: usize, words: &[&str]) -> bool {
        words.iter().any(|word| self.is(at, word))
    }

    pub fn follows(&self, at: usize, words: &[&str]) -> bool {
        at > 0 && self.is_any(at - 1, words)
    }

    /// Moves `at` past `words` if they come next.
    pub fn eat(&self, at: &mut usize, words: &[&str]) -> bool {
        let found = words.iter().zip(*at..).all(|(word, at)| self.is(at, word));
        *at += if found { words.len() } else { 0 };
        found
    }

    /// Whether the token is a name that is no keyword, or is quoted.
    pub fn is_identifier(&self, at: usize) -> bool {
        self.get(at).is_some_and(|token| token.kind == TokenKind::Identifier)
    }

    /// Whether the token, coming after a table's name, is another name for it.
    pub fn is_alias(&self, at: usize) -> bool {
        let others = "NATURAL LEFT RIGHT FULL OUTER INNER CROSS JOIN ON USING INDEXED NOT WHERE \
                      GROUP HAVING WINDOW ORDER LIMIT UNION INTERSECT EXCEPT RETURNING , ; ( )";
        !self.word(at).is_empty() && !others.split(' ').any(|word| self.is(at, word))
    }

    pub fn is_literal(&self, at: usize) -> bool {
        self.get(at).is_some_and(|token| token.kind == TokenKind::Literal)
    }

    pub fn is_unreadable(&self, at: usize) -> bool {
        self.get(at).is_some_and(|token| token.kind == TokenKind::Unreadable)
    }

    /// The token read as a name, without its quotes.
    pub fn name(&self, at: usize) -> String {
        let word = self.word(at);
        (0..word.len() / BYTES_TO_A_LOOK).for_each(|_| self.tally.look());
        let inner = || word.get(1..word.len() - 1).unwrap_or_default();
        match word.as_bytes().first() {
            Some(b'[') => inner().to_owned(),
            Some(b'"' | b'`' | b'\'') => inner().replace(&word[..1].repeat(2), &word[..1]),
            _ => word.to_owned(),
        }
    }

    /// Whether the token is this name, quoted or not.
    pub fn names(&self, at: usize, name: &str) -> bool {
        self.name(at).eq_ignore_ascii_case(name)
    }

    /// Reads `name` or `schema.name`, and moves `at` past it.
    pub fn eat_name(&self, at: &mut usize) -> String {
        *at += if self.is(*at + 1, ".") { 3 } else { 1 };
        self.name(*at - 1)
    }

    pub fn after(&self, at: usize) -> usize {
        self.get(at).map_or(at + 1, |token| token.next)
    }

    /// What stands between the parenthesis at `open` and its partner.
    pub fn inside(&self, open: usize) -> Span {
        open + 1..(self.after(open) - 1).max(open + 1)
    }

    /// The tokens of `span` that are in no parentheses.
    pub fn level(&self, span: Span) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(span.start), |at| Some(self.after(*at)))
            .take_while(move |at| *at < span.end)
    }

    /// From `start` up to the first token on its level that `ends` it, or the level's end.
    pub fn until(&self, start: usize, ends: impl Fn(usize) -> bool) -> Span {
        let last = self.tokens.len();
        let end = self.level(start..last).find(|at| self.is_any(*at, &[";", ")"]) || ends(*at));
        start..end.unwrap_or(last).max(start)
    }

    /// The items of a list with commas.
    pub fn list(&self, span: Span) -> Vec<Span> {
        let mut items = Vec::new();
        let mut start = span.start;
        for comma in self.level(span.clone()).filter(|at| self.is(*at, ",")) {
            items.push(start..comma);
            start = comma + 1;
        }
        items.push(start..span.end);
        items
    }

    /// The names in the parentheses that open at `open`.
    pub fn names_in(&self, open: usize) -> Vec<String> {
        self.list(self.inside(open)).into_iter().map(|item| self.name(item.start)).collect()
    }

    pub fn bytes(&self, span: Span) -> Range<usize> {
        let start = self.tokens.get(span.start).map_or(self.sql.len(), |token| token.bytes.start);
        let last = span.last().and_then(|last| self.tokens.get(last));
        start..last.map_or(start, |token| token.bytes.end)
    }

    pub fn text(&self, span: Span) -> &'a str {
        &self.sql[self.bytes(span)]
    }

    /// The statements of a script, without their closing semicolons.
    pub fn statements(&self) -> Vec<Span> {
        let mut statements = Vec::new();
        let mut start = 0;
        while start < self.tokens.len() {
            let end = self.end_of_statement(start).unwrap_or(self.tokens.len());
            statements.extend((start < end).then_some(start..end));
            start = end + 1;
        }
        statements
    }

    /// A trigger's body has semicolons of its own, and so may a virtual table's arguments.
    fn end_of_statement(&self, start: usize) -> Option<usize> {
        let (mut verb, rest) = (start, start..self.tokens.len());
        _ = self.eat(&mut verb, &["EXPLAIN"]) && self.eat(&mut verb, &["QUERY", "PLAN"]);
        let kind = verb + 1 + usize::from(self.is_any(verb + 1, &["TEMP", "TEMPORARY"]));
        let creates = |what| self.is(verb, "CREATE") && self.is(kind, what);
        let is_end = |at: &usize| self.is(*at, ";");
        if creates("TRIGGER") {
            rest.filter(is_end).find(|at| self.follows(*at, &["END"]) && is_end(&(at - 2)))
        } else if creates("VIRTUAL") {
            self.level(rest).find(is_end)
        } else {
            { rest }.find(is_end)
        }
    }
}

/// Changes to a text, none of which overlap.
pub struct Edits<'a> {
    tokens: &'a Tokens<'a>,
    edits: Vec<(Range<usize>, String)>,
}

impl<'a> Edits<'a> {
    pub fn new(tokens: &'a Tokens<'a>) -> Self {
        Self { tokens, edits: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.edits.is_empty()
    }

    pub fn replace(&mut self, span: Span, text: impl Into<String>) {
        self.edits.push((self.tokens.bytes(span), self.tokens.tally.made(text.into())));
    }

    pub fn surround(&mut self, span: Span, before: impl Into<String>, after: impl Into<String>) {
        let Range { start, end } = self.tokens.bytes(span);
        self.edits.push((start..start, self.tokens.tally.made(before.into())));
        self.edits.push((end..end, self.tokens.tally.made(after.into())));
    }

    /// The edited text of `span`, which holds every edit.
    pub fn apply(mut self, span: Span) -> String {
        let Range { start: mut done, end } = self.tokens.bytes(span);
        let mut text = String::new();
        self.edits.sort_by_key(|(bytes, _)| (bytes.start, bytes.end));
        for (bytes, new) in self.edits {
            text += &self.tokens.sql[done..bytes.start.max(done)];
            text += &new;
            done = done.max(bytes.end);
        }
        text + &self.tokens.sql[done..end.max(done)]
    }
}
