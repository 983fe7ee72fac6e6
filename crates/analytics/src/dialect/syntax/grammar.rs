//! The parser's settings: PostgreSQL's precedence, and the few additions that analysts expect.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, UnaryOperator};
use datafusion::sql::sqlparser::dialect::{Dialect, GenericDialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use std::any::TypeId;

#[derive(Debug)]
pub struct Grammar(pub super::Meter);

macro_rules! supports {
    ($($name:ident)*) => {$(
        fn $name(&self) -> bool {
            true
        }
    )*};
}
pub(crate) use supports;

/// The parser lacks this operator, and would take it for an alias.
pub fn is_isnull(token: &Token) -> bool {
    matches!(token, Token::Word(it) if it.quote_style.is_none() && it.value.eq_ignore_ascii_case("isnull"))
}

fn keyword(token: &Token) -> Keyword {
    if let Token::Word(word) = token { word.keyword } else { Keyword::NoKeyword }
}

/// The tokens that are left, without whitespace.
fn ahead<'a>(parser: &'a Parser) -> impl Iterator<Item = &'a Token> {
    let tokens = (parser.index()..).map(|at| &parser.token_at(at).token);
    tokens.take_while(|it| **it != Token::EOF).filter(|it| !matches!(it, Token::Whitespace(_)))
}

/// The parser needs the letters in `trim(BOTH FROM s)`.
fn is_trim_of_spaces(parser: &Parser) -> bool {
    use Keyword::{BOTH, FROM, LEADING, TRAILING, TRIM};
    let [name, open, first, second] = parser.peek_tokens_ref().map(|it| &it.token);
    (keyword(name), open) == (TRIM, &Token::LParen)
        && matches!(
            (keyword(first), keyword(second)),
            (FROM, _) | (BOTH | LEADING | TRAILING, FROM)
        )
}

fn trim_of_spaces(parser: &mut Parser) -> Result<Expr, ParserError> {
    parser.expect_keyword_is(Keyword::TRIM)?;
    parser.expect_token(&Token::LParen)?;
    let has_side = !parser.peek_keyword(Keyword::FROM);
    let trim_where = has_side.then(|| parser.parse_trim_where()).transpose()?;
    parser.expect_keyword_is(Keyword::FROM)?;
    let expr = parser.parse_expr()?.into();
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::Trim { expr, trim_where, trim_what: None, trim_characters: None })
}

/// Whether tokens that begin with two brackets go on as a query once the inner one has closed. `None` if
/// they don't go on.
fn goes_on_as_query<'a>(mut tokens: impl Iterator<Item = &'a Token>) -> Option<bool> {
    use Keyword::{EXCEPT, FETCH, FOR, INTERSECT, LIMIT, OFFSET, ORDER, UNION};
    if !tokens.by_ref().take(2).eq([&Token::LParen; 2]) {
        return None;
    }
    let mut depth = 1;
    tokens.find(|it| {
        depth += i32::from(**it == Token::LParen) - i32::from(**it == Token::RParen);
        depth == 0
    })?;
    let next = tokens.next().filter(|it| **it != Token::RParen)?;
    Some([UNION, INTERSECT, EXCEPT, ORDER, LIMIT, OFFSET, FETCH, FOR].contains(&keyword(next)))
}

/// The parser would take all of `IN ((SELECT …), 2)` for a subquery in brackets.
fn is_list_after_brackets(parser: &Parser) -> bool {
    let mut tokens = ahead(parser).peekable();
    tokens.next_if(|it| keyword(it) == Keyword::NOT);
    tokens.next().map(keyword) == Some(Keyword::IN) && goes_on_as_query(tokens) == Some(false)
}

/// The parser would end `= ANY ((SELECT …) UNION …)` at the first query's bracket.
fn comparison_with_compound(parser: &Parser) -> Option<BinaryOperator> {
    let mut tokens = ahead(parser);
    let operator = match tokens.next()? {
        Token::Eq => BinaryOperator::Eq,
        Token::Neq => BinaryOperator::NotEq,
        Token::Lt => BinaryOperator::Lt,
        Token::LtEq => BinaryOperator::LtEq,
        Token::Gt => BinaryOperator::Gt,
        Token::GtEq => BinaryOperator::GtEq,
        _ => return None,
    };
    let is_quantified =
        [Keyword::ANY, Keyword::SOME, Keyword::ALL].contains(&keyword(tokens.next()?));
    (is_quantified && goes_on_as_query(tokens)?).then_some(operator)
}

fn quantified(
    parser: &mut Parser,
    left: &Expr,
    compare_op: BinaryOperator,
) -> Result<Expr, ParserError> {
    parser.advance_token();
    let quantifier = keyword(&parser.next_token().token);
    parser.expect_token(&Token::LParen)?;
    let (left, right) = (left.clone().into(), Expr::Subquery(parser.parse_query()?).into());
    parser.expect_token(&Token::RParen)?;
    Ok(match quantifier {
        Keyword::ALL => Expr::AllOp { left, compare_op, right },
        _ => Expr::AnyOp { left, compare_op, right, is_some: quantifier == Keyword::SOME },
    })
}

fn in_list(parser: &mut Parser, left: &Expr) -> Result<Expr, ParserError> {
    let negated = parser.parse_keyword(Keyword::NOT);
    parser.expect_keyword_is(Keyword::IN)?;
    parser.expect_token(&Token::LParen)?;
    let list = parser.parse_comma_separated(Parser::parse_expr)?;
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::InList { expr: left.clone().into(), list, negated })
}

/// The parser would end a key of `ROLLUP((a + b)::text)` at its first bracket, so such a key gets another pair.
pub fn with_bracketed_keys(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Token::{Comma, LParen, RParen};
    let is_word = |it: &&TokenWithSpan| !matches!(it.token, Token::Whitespace(_));
    let has_keys =
        |it: &Token| [Keyword::ROLLUP, Keyword::CUBE, Keyword::SETS].contains(&keyword(it));
    if !tokens.iter().any(|it| has_keys(&it.token)) {
        return tokens;
    }
    // For each open bracket: whether it lists keys, and where its current key began if that was with a bracket.
    let (mut open, mut all) = (Vec::<(bool, Option<usize>)>::new(), Vec::<TokenWithSpan>::new());
    for token in tokens {
        let opens = (token.token == LParen).then(|| all.iter().rfind(is_word));
        let last = opens.flatten().map(|it| it.token.clone());
        match (&token.token, open.last_mut()) {
            (Comma | RParen, Some((_, start))) => {
                if let Some(start) = start.take().filter(|it| goes_on_after_brackets(&all[*it..])) {
                    all.insert(start, TokenWithSpan::wrap(LParen));
                    all.push(TokenWithSpan::wrap(RParen));
                }
            }
            (LParen, Some((true, start))) if matches!(last, Some(LParen | Comma)) => {
                *start = Some(all.len())
            }
            _ => {}
        }
        match token.token {
            LParen => open.push((last.as_ref().is_some_and(has_keys), None)),
            RParen => drop(open.pop()),
            _ => {}
        }
        all.push(token);
    }
    all
}

/// For tokens that begin with a bracket.
fn goes_on_after_brackets(tokens: &[TokenWithSpan]) -> bool {
    let mut depth = 0;
    let mut rest = tokens.iter().map(|it| &it.token).skip_while(|it| {
        depth += i32::from(**it == Token::LParen) - i32::from(**it == Token::RParen);
        depth > 0
    });
    rest.next().is_some() && rest.any(|it| !matches!(it, Token::Whitespace(_)))
}

impl Dialect for Grammar {
    /// The generic parser reads the most, so that a refusal can name what it refuses.
    fn dialect(&self) -> TypeId {
        TypeId::of::<GenericDialect>()
    }

    fn is_identifier_start(&self, letter: char) -> bool {
        PostgreSqlDialect {}.is_identifier_start(letter)
    }

    fn is_identifier_part(&self, letter: char) -> bool {
        PostgreSqlDialect {}.is_identifier_part(letter)
    }

    fn prec_value(&self, of: Precedence) -> u8 {
        PostgreSqlDialect {}.prec_value(of)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        use Token::*;
        match parser.peek_token_ref().token {
            Tilde
            | TildeAsterisk
            | ExclamationMarkTilde
            | ExclamationMarkTildeAsterisk
            | DoubleTilde
            | DoubleTildeAsterisk
            | ExclamationMarkDoubleTilde
            | ExclamationMarkDoubleTildeAsterisk => Some(Ok(self.prec_value(Precedence::PgOther))),
            _ if is_isnull(&parser.peek_token_ref().token) => {
                Some(Ok(self.prec_value(Precedence::Is)))
            }
            _ => PostgreSqlDialect {}.get_next_precedence(parser),
        }
    }

    /// The parser would put a sign outside of `^`, and `~` inside of `+`.
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        if let Err(spent) = self.0.step() {
            return Some(Err(spent));
        }
        if is_trim_of_spaces(parser) {
            return Some(trim_of_spaces(parser));
        }
        let (op, above) = match parser.peek_token_ref().token {
            Token::Minus => (UnaryOperator::Minus, Precedence::AtTz),
            Token::Plus => (UnaryOperator::Plus, Precedence::AtTz),
            Token::Tilde => (UnaryOperator::BitwiseNot, Precedence::PgOther),
            _ => return None,
        };
        parser.advance_token();
        Some(
            parser
                .parse_subexpr(self.prec_value(above))
                .map(|it| Expr::UnaryOp { op, expr: it.into() }),
        )
    }

    /// The parser would take all that follows `IS DISTINCT FROM` for its right side.
    fn parse_infix(
        &self,
        parser: &mut Parser,
        left: &Expr,
        precedence: u8,
    ) -> Option<Result<Expr, ParserError>> {
        use Keyword::{DISTINCT, FROM, IS, NOT};
        if is_isnull(&parser.peek_token_ref().token) {
            parser.advance_token();
            return Some(Ok(Expr::IsNull(left.clone().into())));
        }
        if is_list_after_brackets(parser) {
            return Some(in_list(parser, left));
        }
        if let Some(operator) = comparison_with_compound(parser) {
            return Some(quantified(parser, left, operator));
        }
        let make = match () {
            () if parser.parse_keywords(&[IS, DISTINCT, FROM]) => Expr::IsDistinctFrom,
            () if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) => Expr::IsNotDistinctFrom,
            () => return None,
        };
        Some(parser.parse_subexpr(precedence).map(|right| make(left.clone().into(), right.into())))
    }

    supports! {
        allow_extract_custom allow_extract_single_quotes supports_array_typedef_with_brackets
        supports_bitwise_shift_operators supports_comma_separated_trim supports_empty_projections
        supports_explain_with_utility_options supports_filter_during_aggregation
        supports_from_first_select supports_group_by_expr supports_group_by_with_modifier
        supports_interval_options
        supports_left_associative_joins_without_parens supports_limit_comma supports_nested_comments
        supports_notnull_operator supports_numeric_literal_underscores supports_parens_around_table_factor supports_pipe_operator
        supports_projection_trailing_commas supports_select_wildcard_except
        supports_select_wildcard_exclude supports_select_wildcard_replace supports_set_names
        supports_start_transaction_modifier supports_string_escape_constant
        supports_window_clause_named_window_reference supports_window_function_null_treatment_arg
    }
}
