//! Parses SQL as PostgreSQL's own grammar has it, within the limits of every statement.

use super::expansion::measure;
use super::statement::{check_nesting, check_quotes};
use crate::dialect::{Meter, is_isnull, supports};
use datafusion::sql::sqlparser::ast::{Expr, Statement};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use std::any::TypeId;

/// `None` if the text can't be parsed, is past a limit or would be misread.
pub fn parse_as_postgres(sql: &str) -> Option<Vec<Statement>> {
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location().ok()?;
    check_nesting(&tokens).and_then(|()| check_quotes(&tokens)).ok()?;
    spell_out_abort(&mut tokens);
    let grammar = Metered(Meter::for_tokens(tokens.len()));
    let all = Parser::new(&grammar).with_tokens_with_locations(tokens).parse_statements().ok()?;
    (!grammar.0.is_spent() && measure(&all).is_ok()).then_some(all)
}

/// The parser doesn't know this other word for `ROLLBACK`.
fn spell_out_abort(tokens: &mut [TokenWithSpan]) {
    for statement in tokens.split_mut(|it| it.token == Token::SemiColon) {
        let first = statement.iter_mut().find(|it| !matches!(it.token, Token::Whitespace(_)));
        if let Some(first) = first
            && matches!(&first.token, Token::Word(word) if word.keyword == Keyword::ABORT)
        {
            first.token = Token::make_keyword("ROLLBACK");
        }
    }
}

#[derive(Debug)]
struct Metered(Meter);

impl Dialect for Metered {
    fn dialect(&self) -> TypeId {
        TypeId::of::<PostgreSqlDialect>()
    }

    fn is_identifier_start(&self, letter: char) -> bool {
        PostgreSqlDialect {}.is_identifier_start(letter)
    }

    fn is_identifier_part(&self, letter: char) -> bool {
        PostgreSqlDialect {}.is_identifier_part(letter)
    }

    fn is_reserved_for_identifier(&self, keyword: Keyword) -> bool {
        PostgreSqlDialect {}.is_reserved_for_identifier(keyword)
    }

    fn prec_value(&self, of: Precedence) -> u8 {
        PostgreSqlDialect {}.prec_value(of)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        match is_isnull(&parser.peek_token_ref().token) {
            true => Some(Ok(self.prec_value(Precedence::Is))),
            false => PostgreSqlDialect {}.get_next_precedence(parser),
        }
    }

    fn parse_infix(
        &self,
        parser: &mut Parser,
        left: &Expr,
        _: u8,
    ) -> Option<Result<Expr, ParserError>> {
        is_isnull(&parser.peek_token_ref().token).then(|| {
            parser.advance_token();
            Ok(Expr::IsNull(left.clone().into()))
        })
    }

    fn parse_prefix(&self, _: &mut Parser) -> Option<Result<Expr, ParserError>> {
        self.0.step().err().map(Err)
    }

    supports! {
        allow_extract_custom allow_extract_single_quotes supports_alter_column_type_using
        supports_array_typedef_with_brackets supports_bitwise_shift_operators
        supports_comma_separated_trim supports_comment_on supports_comment_optimizer_hint
        supports_create_index_with_clause supports_create_table_like_parenthesized
        supports_empty_projections supports_explain_with_utility_options
        supports_factorial_operator supports_filter_during_aggregation supports_geometric_types
        supports_group_by_expr supports_insert_table_alias supports_interval_options
        supports_listen_notify supports_load_extension supports_named_fn_args_with_colon_operator
        supports_named_fn_args_with_expr_name supports_notnull_operator
        supports_select_wildcard_with_alias supports_set_names supports_xml_expressions
    }
}
