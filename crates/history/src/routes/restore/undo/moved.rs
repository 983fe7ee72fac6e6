//! Finds the copies that an upgrade made of rows which it deleted, and which can't go back. Undoing
//! those would take the values out of the database altogether.
//!
//! No id ties a copy to its original, so columns are paired by their values.

use super::table::{Id, Row, UpgradedTable, digest};
use crate::releases::is_blank;
use itertools::Itertools;
use std::collections::{BTreeSet, HashSet};
use tidewater_model::Result;
use tidewater_schema::Lineage;

/// A digest for each place in a row.
type Cells = Vec<u64>;

fn cells(row: &Row) -> Cells {
    row.chunks(1).map(digest).collect()
}

/// What a row has on one side of some pairs of places.
fn picked(row: &Cells, pairs: &[[usize; 2]], side: usize) -> Cells {
    pairs.iter().map(|pair| row[pair[side]]).collect()
}

/// The rows of `heir` that may hold the values of the `stranded` rows of `source`. If it `is_filled`
/// from there and no column shows which those are, any that the upgrade inserted may.
pub fn copies_of(
    stranded: &[Row],
    [source, heir]: [&UpgradedTable<'_>; 2],
    lineage: &Lineage,
    is_filled: bool,
) -> Result<Vec<Id>> {
    let mut originals = Vec::new();
    source.each_change(|change| {
        originals.extend(change.old.filter(|_| change.new.is_none()).as_ref().map(cells));
        Ok(())
    })?;
    let mut found = Vec::new();
    for is_inserted in [true, false] {
        let (mut ids, mut copies, mut written) = (Vec::new(), Vec::new(), BTreeSet::new());
        heir.each_change(|change| {
            if let Some(new) = change.new.as_ref().filter(|_| change.old.is_none() == is_inserted) {
                let places = (1..new.len()).filter(|_| is_inserted).chain(heir.cells(&change));
                written.extend(places.filter(|at| !is_blank(new[*at].as_ref())));
                copies.push(cells(new));
                ids.push(change.id);
            }
            Ok(())
        })?;
        let pairs = pair_columns([source, heir], [&originals, &copies], &written, lineage);
        if !pairs.is_empty() || (is_inserted && is_filled) {
            let sought: HashSet<_> =
                stranded.iter().map(|row| picked(&cells(row), &pairs, 0)).collect();
            let is_sought = |copy| sought.contains(&picked(copy, &pairs, 1));
            found.extend(ids.into_iter().zip(&copies).filter(|it| is_sought(it.1)).map(|it| it.0));
        }
    }
    Ok(found)
}

/// Places in which each copy is like an original of its own.
fn pair_columns(
    [source, heir]: [&UpgradedTable<'_>; 2],
    rows: [&[Cells]; 2],
    written: &BTreeSet<usize>,
    lineage: &Lineage,
) -> Vec<[usize; 2]> {
    let is_namesake = |[from, to]: [usize; 2]| {
        source.column(from).name.eq_ignore_ascii_case(&heir.column(to).name)
    };
    let is_id = |[_, to]: [usize; 2]| heir.has_id && heir.key == [to];
    let all = (1..=source.columns.len()).cartesian_product(written).map(|(from, to)| [from, *to]);
    let mut pairs = Vec::new();
    for pair in all.sorted_by_key(|it| (is_id(*it), !is_namesake(*it))) {
        // A few values may be among many by chance, as new ids may be among the old.
        if rows[0].len() != rows[1].len() && (is_id(pair) || !is_namesake(pair)) {
            continue;
        }
        // New ids may be the old ones in another order.
        let inputs = lineage.inputs(heir.table.id, heir.column(pair[1]).id);
        if is_id(pair) && !inputs.is_some_and(|it| it.contains(&source.column(pair[0]).id)) {
            continue;
        }
        pairs.push(pair);
        let [had, has] =
            [0, 1].map(|side| rows[side].iter().map(|row| picked(row, &pairs, side)).counts());
        if has.iter().any(|(values, count)| had.get(values) < Some(count)) {
            pairs.pop();
        }
    }
    pairs
}
