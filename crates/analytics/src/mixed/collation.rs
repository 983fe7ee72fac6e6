//! The collations that columns declare, followed up a plan wherever a column passes unchanged.

use datafusion::common::Column;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};
use tidewater_model::ColumnId;
use tidewater_model::schema::Table;
use tidewater_schema::sql::Tokens;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};

/// SQLite's, other than `BINARY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Collation {
    NoCase,
    RTrim,
}

impl Collation {
    pub fn declared_in(table: &Table) -> Vec<(ColumnId, Self)> {
        let tokens = Tokens::new(&table.sql);
        let definitions = TableDefinition::new(&tokens).columns;
        let declared = table.columns.iter().zip(definitions).filter_map(|(column, definition)| {
            let name = tokens.name(definition.clause(ClauseKind::Collate)?.end - 1);
            match name.to_ascii_lowercase().as_str() {
                "nocase" => Some((column.id, Self::NoCase)),
                "rtrim" => Some((column.id, Self::RTrim)),
                _ => None,
            }
        });
        declared.collect()
    }

    /// Changes the text at the end of `key` into bytes that compare as the collation does.
    pub fn fold(self, key: &mut Vec<u8>, text_bytes: usize) {
        let start = key.len() - text_bytes;
        match self {
            Self::NoCase => key[start..].make_ascii_lowercase(),
            Self::RTrim => {
                let spaces = key[start..].iter().rev().take_while(|byte| **byte == b' ').count();
                key.truncate(key.len() - spaces);
            }
        }
    }
}

/// Gives the collation of each of a scan's columns.
pub type OfScan<'a> = &'a dyn Fn(&TableScan) -> Vec<Option<Collation>>;

/// The columns in sight that have a collation.
#[derive(Clone, Default)]
pub struct Collated(pub Vec<(Column, Collation)>);

impl Collated {
    /// Those that `plan` puts out, given those of its inputs.
    pub fn through(self, plan: &LogicalPlan, of_scan: OfScan) -> Self {
        let by_place: Vec<_> = match plan {
            LogicalPlan::TableScan(scan) => of_scan(scan),
            _ if self.0.is_empty() => return self,
            LogicalPlan::Projection(it) => it.expr.iter().map(|expr| self.of(expr)).collect(),
            LogicalPlan::Distinct(datafusion::logical_expr::Distinct::On(it)) => {
                it.select_expr.iter().map(|expr| self.of(expr)).collect()
            }
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                let first = plan.inputs()[0].schema().columns();
                first.into_iter().map(|column| self.of(&Expr::Column(column))).collect()
            }
            _ => return self,
        };
        let columns = plan.schema().columns().into_iter().zip(by_place);
        Self(columns.filter_map(|(column, collation)| Some((column, collation?))).collect())
    }

    pub fn of(&self, expr: &Expr) -> Option<Collation> {
        let column = column_in(expr)?;
        self.0.iter().find(|(known, _)| known == column).map(|(_, collation)| *collation)
    }
}

pub fn column_in(expr: &Expr) -> Option<&Column> {
    match expr {
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => Some(column),
        Expr::Alias(alias) => column_in(&alias.expr),
        Expr::Cast(cast) if cast.field.data_type().is_string() => column_in(&cast.expr),
        _ => None,
    }
}
