//! The type of a view's column, from those of the columns that it repeats.

use super::DeclaredType::{self, *};
use super::columns::Columns;
use super::{Declaration, DeclaredColumn};
use crate::computed::{Arm, origins_in_view, tables_of_view};
use std::collections::{BTreeSet, HashSet};
use tidewater_model::schema::{Schema, Table};

/// What is known of the type of a view's column.
pub enum Verdict {
    Typed(DeclaredColumn),
    /// Some arms are numbers or times of this type, and the others are formulas or words. So a value of
    /// another kind may be a misfit, or just what the view is meant to give.
    Doubtful(DeclaredColumn),
    /// It goes by its values.
    Untyped,
}

/// `first` is what the column has under [`super::Rules::First`]. It has no `arms` if they couldn't be found.
pub fn by_arms(known: &Columns, arms: &BTreeSet<Arm>, first: Option<DeclaredColumn>) -> Verdict {
    if let Some(first) = first.filter(|_| arms.is_empty()) {
        return Verdict::Typed(DeclaredColumn {
            declaration: first.declaration.revised(),
            ..first
        });
    }
    let (mut typed, mut has_formula) = (Vec::new(), false);
    for arm in arms {
        match *arm {
            Arm::Column(table, column) => match known.get(&(table, column)) {
                Some(column) => typed.push(*column),
                None => has_formula = true,
            },
            Arm::PassedOn(table, column) => {
                typed.extend(known.get(&(table, column)).filter(|it| it.declaration.of.is_time()))
            }
            Arm::Formula => has_formula = true,
            Arm::Null | Arm::Integer | Arm::Word => {}
        }
    }
    // Other arms need not give values of the type, so a result shows a column as it is, unless it never has.
    let beside_others = |column: DeclaredColumn, declaration| {
        let is_retyped = column.is_retyped || first.is_none_or(|it| it.is_retyped);
        Verdict::Typed(DeclaredColumn { declaration, is_retyped })
    };
    let times = widest(typed.iter().filter(|it| it.declaration.of.is_time()));
    let has_word = arms.contains(&Arm::Word);
    if let Some(times) = times.filter(|_| has_word && first.is_none_or(|it| it.is_retyped)) {
        return Verdict::Doubtful(times);
    }
    let has_integer = arms.contains(&Arm::Integer);
    let Some(all) = widest(&typed) else {
        return times.map_or(Verdict::Untyped, |it| beside_others(it, it.declaration.in_doubt()));
    };
    match all.declaration.of {
        // No unit reads the numbers of all the arms.
        _ if all.declaration.is_in_doubt() && all.declaration.unit.is_none() => {
            beside_others(all, all.declaration)
        }
        Text if !has_formula && !has_integer => Verdict::Typed(all),
        _ if !has_formula && !has_integer && !has_word => Verdict::Typed(all),
        // The formula may give a time of day.
        Date if has_formula && first.is_none() => {
            beside_others(all, Declaration { of: Timestamp, ..all.declaration }.in_doubt())
        }
        Date | Timestamp | Timestamptz => beside_others(all, all.declaration.in_doubt()),
        Text | Bytea => Verdict::Untyped,
        Boolean if first.is_some() => Verdict::Typed(all),
        Boolean => Verdict::Doubtful(all),
        _ if has_word => Verdict::Doubtful(all),
        _ if !has_formula => Verdict::Typed(all),
        Numeric { .. } | FreeNumeric => beside_others(all, all.declaration.with_any_scale()),
        Bigint | Double => Verdict::Doubtful(all),
    }
}

/// The narrowest column that has room for the values of all these, if there is one.
fn widest<'a>(columns: impl IntoIterator<Item = &'a DeclaredColumn>) -> Option<DeclaredColumn> {
    let all = Vec::from_iter(columns);
    let first = all.first()?.declaration;
    let of = all.iter().try_fold(first.of, |of, it| of.wider(it.declaration.of))?;
    let units = HashSet::<_>::from_iter(all.iter().filter_map(|it| it.declaration.unit));
    let unit = units.iter().next().copied().filter(|_| units.len() == 1);
    let mut declaration = Declaration { of, unit, ..first };
    for other in all.iter().map(|it| it.declaration) {
        declaration = declaration.also_as(other);
    }
    Some(DeclaredColumn { declaration, is_retyped: all.iter().any(|it| it.is_retyped) })
}

/// Each of a view's columns under [`super::Rules::First`], which knew only one arm of a `UNION`.
pub fn by_one_arm(known: &Columns, schema: &Schema, view: &Table) -> Vec<Option<DeclaredColumn>> {
    let (origins, tables) =
        (origins_in_view(schema, &view.name), tables_of_view(schema, &view.name));
    let columns = view.columns.iter().enumerate();
    Vec::from_iter(columns.map(
        |(place, column)| match origins.as_ref().and_then(|it| it.get(place)) {
            Some(origin) => origin.and_then(|it| known.get(&it).copied()),
            None => of_compounds_column(known, &tables, &column.declared_type),
        },
    ))
}

/// SQLite gives a compound's column the declaration of one arm. Other arms may rightly give other
/// storage classes, so only a type that isn't one of those counts. A time has a unit only if all the
/// times in the view's tables agree on it.
fn of_compounds_column(
    known: &Columns,
    tables: &[&Table],
    declared: &str,
) -> Option<DeclaredColumn> {
    let of = DeclaredType::of(declared).filter(|it| it.own_class().is_none())?;
    let ids = tables.iter().flat_map(|table| table.columns.iter().map(|it| (table.id, it.id)));
    let is_alike = |it: DeclaredType| it == of || (it.is_time() && of.is_time());
    let alike = Vec::from_iter(
        ids.filter_map(|id| known.get(&id)).filter(|it| is_alike(it.declaration.of)),
    );
    let units = HashSet::<_>::from_iter(alike.iter().map(|it| it.declaration.unit));
    let unit = units.iter().next().copied().flatten().filter(|_| units.len() == 1);
    let is_retyped = alike.iter().any(|it| it.is_retyped);
    Some(DeclaredColumn { declaration: Declaration { unit, ..of.into() }, is_retyped })
}
