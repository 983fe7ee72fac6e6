//! The parser's settings: PostgreSQL's precedence, and the few additions that analysts expect.

use datafusion::sql::sqlparser::ast::{Expr, UnaryOperator};
use datafusion::sql::sqlparser::dialect::{Dialect, GenericDialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;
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
        supports_left_associative_joins_without_parens supports_limit_comma supports_nested_comments
        supports_notnull_operator supports_numeric_literal_underscores supports_parens_around_table_factor supports_pipe_operator
        supports_projection_trailing_commas supports_select_wildcard_except
        supports_select_wildcard_exclude supports_select_wildcard_replace supports_set_names
        supports_start_transaction_modifier supports_string_escape_constant
        supports_window_clause_named_window_reference supports_window_function_null_treatment_arg
    }
}
