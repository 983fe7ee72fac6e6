//! Parses SQL. Names ignore ASCII case, quoted or not, as in SQLite: all are folded to lower case
//! here, and the result's columns get their spelling back at the end.

use super::expansion::{MAX_DEPTH, measure};
use super::rows::RowValues;
use super::using::SharedColumns;
use crate::dialect::{Grammar, Meter, is_isnull, with_bracketed_keys};
use crate::memory::{claim_bytes, claim_for_sql};
use crate::walk;
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};
use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use tidewater_model::{Code, Result};

const MAX_SQL_BYTES: usize = 1 << 20;
/// Operators nest without brackets, and planning takes stack and time for each level.
const MAX_OPERATORS: usize = 2000;

/// The parser takes two steps for an operator and its brackets, and some for the query around them.
const PARSER_DEPTH: usize = 2 * MAX_DEPTH + 50;

#[derive(Clone, Debug)]
pub struct Statement {
    pub ast: ast::Statement,
    pub words: Arc<Words>,
}

/// The words of a statement, in lower case.
#[derive(Debug, Default)]
pub struct Words {
    all: HashSet<String>,
    /// The spelling of each word that follows `AS`.
    aliases: HashMap<String, String>,
    /// The spelling of each word that has capitals, by where it starts.
    capitals: HashMap<Location, String>,
    /// Those that don't follow `history.`.
    outside_history: HashSet<String>,
    /// Whether it may take columns that it doesn't name, as `SELECT *` does.
    pub takes_any: bool,
    /// How many words, values and signs it has, or has once all that it repeats is written out.
    pub tokens: usize,
}

impl Words {
    pub fn contains(&self, word: &str) -> bool {
        self.all.contains(word)
    }

    pub fn may_read_live(&self, table: &str, column: &str) -> bool {
        self.outside_history.contains(&table.to_ascii_lowercase())
            && (self.takes_any || self.contains(&column.to_ascii_lowercase()))
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.all.iter().map(String::as_str)
    }

    pub fn spelling<'a>(&'a self, name: &'a ast::Ident) -> &'a str {
        self.capitals.get(&name.span.start).unwrap_or(&name.value)
    }

    pub fn alias_spelling(&self, word: &str) -> Option<&str> {
        self.aliases.get(word).map(String::as_str)
    }
}

impl Statement {
    pub fn parse_one(sql: &str) -> Result<Self> {
        match <[Self; 1]>::try_from(Self::parse_all(sql)?) {
            Ok([only]) => Ok(only),
            Err(all) => Err(Code::BadRequest
                .error(format!("send one SQL statement at a time, not {}", all.len()))),
        }
    }

    pub fn parse_all(sql: &str) -> Result<Vec<Self>> {
        if sql.len() > MAX_SQL_BYTES {
            return Err(
                Code::TooLarge.error("a query across databases may have at most 1 MiB of SQL")
            );
        }
        // Each byte may be a token, and their list may have room for as many again.
        let splitting = claim_bytes(sql.len() * (2 * size_of::<TokenWithSpan>() + 32))?;
        let mut tokens = tokenize(sql)?;
        let parts = tokens.split_mut(|it| it.token == Token::SemiColon);
        let words: Vec<_> = parts.map(fold).filter(|it| it.tokens > 0).collect();
        let count = words.iter().map(|it| it.tokens + 1).sum();
        let _memory = claim_for_sql(count)?;
        drop(splitting);
        let grammar = Grammar(Meter::for_tokens(count));
        let parsed = Parser::new(&grammar)
            .with_recursion_limit(PARSER_DEPTH)
            .with_tokens_with_locations(with_bracketed_keys(tokens))
            .parse_statements();
        if grammar.0.is_spent() {
            return Err(Code::TooLarge
                .error("the query nests too deep to be read, or has a mistake deep inside"));
        }
        let mut parsed = parsed.map_err(|error| Code::BadRequest.error(error.to_string()))?;
        if parsed.len() != words.len() {
            return Err(Code::BadRequest.error("a statement can't have others inside it"));
        }
        let measured = |(ast, words): (&ast::Statement, Words)| {
            let tokens = words.tokens.max(measure(std::slice::from_ref(ast))?);
            Ok(Arc::new(Words { tokens, ..words }))
        };
        let words = parsed.iter().zip(words).map(measured).collect::<Result<Vec<_>>>()?;
        if let ControlFlow::Break(error) = walk::visit(&parsed, &mut SharedColumns) {
            return Err(error);
        }
        if let ControlFlow::Break(error) = walk::visit_mut(&mut parsed, &mut RowValues) {
            return Err(error);
        }
        Ok(parsed.into_iter().zip(words).map(|(ast, words)| Self { ast, words }).collect())
    }
}

fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>> {
    let tokens = Tokenizer::new(&Grammar(Meter::for_tokens(0)), sql).tokenize_with_location();
    let tokens = tokens.map_err(|error| Code::BadRequest.error(error.to_string()))?;
    check_nesting(&tokens).and_then(|()| check_quotes(&tokens)).map(|()| tokens)
}

/// PostgreSQL joins two quoted texts on different lines. The parser would take one for an alias.
pub(super) fn check_quotes(tokens: &[TokenWithSpan]) -> Result<()> {
    let words = tokens.iter().map(|it| &it.token).filter(|it| !matches!(it, Token::Whitespace(_)));
    let is_followed = |pair| {
        use Token::{EscapedStringLiteral, HexStringLiteral, SingleQuotedString};
        matches!(
            pair,
            (
                &SingleQuotedString(_) | &EscapedStringLiteral(_) | &HexStringLiteral(_),
                &SingleQuotedString(_)
            )
        )
    };
    match words.clone().zip(words.skip(1)).any(is_followed) {
        true => Err(Code::BadRequest.error(
            "two quoted texts follow each other: join them with ||, or write AS before an alias",
        )),
        false => Ok(()),
    }
}

/// The parser limits its own depth only in expressions and queries, and not in types, intervals or
/// patterns. But each level of those takes an operator, a bracket, or an `INTERVAL` before a word.
pub(super) fn check_nesting(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut operators, mut brackets, mut follows_interval) = (0, 0usize, false);
    for token in tokens.iter().map(|it| &it.token).filter(|it| !matches!(it, Token::Whitespace(_)))
    {
        operators +=
            usize::from(may_nest(token) || (follows_interval && matches!(token, Token::Word(_))));
        follows_interval = matches!(token, Token::Word(word) if word.keyword == Keyword::INTERVAL);
        match token {
            Token::LParen => brackets += 1,
            Token::RParen => brackets = brackets.saturating_sub(1),
            _ => {}
        }
        if operators > MAX_OPERATORS {
            return Err(Code::TooLarge.error(format!(
                "the query has over {MAX_OPERATORS} operators: use IN (…) for a long list of values"
            )));
        }
        if brackets > PARSER_DEPTH {
            return Err(Code::BadRequest.error(ParserError::RecursionLimitExceeded.to_string()));
        }
    }
    Ok(())
}

fn may_nest(token: &Token) -> bool {
    use Keyword::*;
    match token {
        _ if is_isnull(token) => true,
        Token::Word(word) => matches!(
            word.keyword,
            AND | OR
                | XOR
                | IS
                | IN
                | LIKE
                | ILIKE
                | SIMILAR
                | REGEXP
                | RLIKE
                | NOTNULL
                | DIV
                | AT
                | OPERATOR
                | OVERLAPS
                | MEMBER
                | JOIN
                | SELECT
                | VALUES
                | UNION
                | INTERSECT
                | EXCEPT
                | MINUS
                | COLLATE
                | BETWEEN
                | NOT
                | PIVOT
                | UNPIVOT
        ),
        Token::Whitespace(_) | Token::Number(..) | Token::SingleQuotedString(_) => false,
        Token::Comma | Token::Period | Token::LParen | Token::RParen => false,
        Token::Placeholder(_) => false,
        _ => true,
    }
}

fn fold(tokens: &mut [TokenWithSpan]) -> Words {
    let count = tokens.iter().filter(|it| !matches!(it.token, Token::Whitespace(_))).count();
    let mut words = Words { tokens: count, ..Words::default() };
    let mut before = [Token::EOF, Token::EOF];
    let is = |token: &Token, text: &str| matches!(token, Token::Word(word) if word.value == text);
    for token in tokens {
        match &mut token.token {
            Token::Word(word) => {
                let folded = word.value.to_ascii_lowercase();
                let spelling = std::mem::replace(&mut word.value, folded.clone());
                if spelling != folded {
                    words.capitals.insert(token.span.start, spelling.clone());
                }
                if is(&before[1], "as") {
                    words.aliases.entry(folded.clone()).or_insert(spelling);
                }
                if !(is(&before[0], super::HISTORY_SCHEMA) && before[1] == Token::Period) {
                    words.outside_history.insert(folded.clone());
                }
                words.takes_any |= ["natural", "describe"].contains(&&*folded);
                words.all.insert(folded);
            }
            Token::Mul => {
                words.takes_any |=
                    matches!(before[1], Token::Comma | Token::Period | Token::RParen)
                        || ["select", "distinct", "all"].iter().any(|word| is(&before[1], word));
            }
            // `0x10` is read as `X'10'` is, and differs only in its length.
            Token::HexStringLiteral(digits)
                if token.span.end.column.checked_sub(token.span.start.column)
                    == Some(digits.len() as u64 + 2) =>
            {
                let number = u128::from_str_radix(digits, 16).map(|it| it.to_string());
                token.token = number.map_or(Token::Char('x'), |it| Token::Number(it, false));
            }
            Token::Number(digits, _) => digits.retain(|it| it != '_'),
            Token::Placeholder(name) if name == "?" => token.token = Token::Question,
            Token::Whitespace(_) => continue,
            _ => {}
        }
        before = [std::mem::replace(&mut before[1], Token::EOF), token.token.clone()];
    }
    words
}
