//! Finds the copies that an upgrade made of rows which it deleted, and which can't go back. Undoing
//! those would take the values out of the database altogether.
//!
//! No id ties a copy to its original, so columns are paired by their values. A copy that was
//! converted is known by a word or number that none of the other deleted rows had.

use super::table::{Id, Row, UpgradedTable, digest};
use crate::releases::is_blank;
use itertools::Itertools;
use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use tidewater_engine::App;
use tidewater_model::{Result, TableId, Value, ValueRef, Version};
use tidewater_schema::{Effects, Flow, Lineage};

/// Where an upgrade may have taken the rows that it deleted from one table.
pub struct Moves {
    flow: Flow,
    effects: Arc<Effects>,
}

impl Moves {
    pub fn of(app: &App, version: Version, table: TableId) -> Result<Self> {
        let before = app.version(Version(version.0 - 1)).expect("it upgraded from one");
        let (mut flow, effects) = (Flow { table, ..Flow::default() }, app.effects(version)?);
        flow.follow(&effects, &before.schema, &Lineage::default());
        Ok(Self { flow, effects })
    }

    pub fn reach(&self, to: TableId) -> bool {
        let (Self { flow, effects }, ids) = (self, [self.flow.table, to]);
        match to == flow.table {
            true => effects.copies_back(to) || effects.revisits(to),
            false => (flow.reaches(to) || effects.passes_on(ids)) && !effects.removes_first(ids),
        }
    }

    /// Whether a statement may insert them there.
    pub fn fill(&self, to: TableId) -> bool {
        self.flow.inserts.contains(&to)
    }
}

/// A digest for each place in a row.
type Cells = Vec<u64>;

fn cells(row: &Row) -> Cells {
    row.chunks(1).map(digest).collect()
}

/// What a row has on one side of some pairs of places.
fn picked(row: &Cells, pairs: &[[usize; 2]], side: usize) -> Cells {
    pairs.iter().map(|pair| row[pair[side]]).collect()
}

/// The rows of `heir` that may hold the values of the `stranded` rows of `source`. If it is filled
/// from there and nothing shows which those are, any that the upgrade inserted may.
pub fn copies_of(
    stranded: &[Row],
    [source, heir]: [&UpgradedTable<'_>; 2],
    lineage: &Lineage,
    is_filled: bool,
) -> Result<Vec<Id>> {
    let missing: HashSet<_> = stranded.iter().map(cells).collect();
    let values = |row: &Row| words(row, (1..row.len()).filter(|at| !is_id(source, *at)));
    let (mut originals, mut rare) =
        (Vec::new(), HashSet::<_>::from_iter(stranded.iter().flat_map(values)));
    source.each_change(|change| {
        if let Some(old) = change.old.filter(|_| change.new.is_none()) {
            let original = cells(&old);
            if !missing.contains(&original) {
                values(&old).iter().for_each(|word| _ = rare.remove(word));
            }
            originals.push(original);
        }
        Ok(())
    })?;
    let mut found = Vec::new();
    for is_inserted in [true, false] {
        let (mut ids, mut copies, mut written) = (Vec::new(), Vec::new(), BTreeSet::new());
        heir.each_change(|change| {
            if let Some(new) = change.new.as_ref().filter(|_| change.old.is_none() == is_inserted) {
                let places = (1..new.len()).filter(|_| is_inserted).chain(heir.cells(&change));
                let places = Vec::from_iter(places.filter(|at| !is_blank(new[*at].as_ref())));
                // A bare number, such as a count, is too easily alike by chance.
                let texts = places.iter().copied().filter(|at| matches!(new[*at], Value::Text(_)));
                let had = change.old.as_ref().map_or(Vec::new(), |old| words(old, 1..old.len()));
                let mut shared = words(new, texts);
                shared.retain(|word| rare.contains(word) && !had.contains(word));
                written.extend(places);
                copies.push(cells(new));
                ids.push((change.id, shared));
            }
            Ok(())
        })?;
        let mut pairs = pair_columns([source, heir], [&originals, &copies], &written, lineage);
        let (is_converted, is_filled) = (pairs.is_empty(), is_inserted && is_filled);
        if is_converted && is_filled {
            pairs = traced_columns([source, heir], &copies, lineage)?;
        }
        let sought: HashSet<_> = missing.iter().map(|row| picked(row, &pairs, 0)).collect();
        // A word that other rows' copies have too, as of the time of day, tells nothing.
        let counts = ids.iter().flat_map(|it| it.1.iter().unique().cloned()).counts();
        let most = copies.len().div_ceil(originals.len()) * stranded.len();
        for ((id, shared), copy) in ids.iter().zip(&copies) {
            let is_telling = shared.iter().any(|word| counts[word] <= most);
            let is_sought =
                (is_filled || !pairs.is_empty()) && sought.contains(&picked(copy, &pairs, 1));
            found.extend((is_sought || (is_converted && is_telling)).then(|| id.clone()));
        }
        // A trigger may have encoded or computed all that it took.
        if is_inserted && pairs.is_empty() && found.is_empty() && lineage.is_archive(heir.table.id)
        {
            found.extend(ids.into_iter().map(|it| it.0));
        }
    }
    Ok(found)
}

fn is_id(rows: &UpgradedTable<'_>, place: usize) -> bool {
    rows.has_id && rows.key == [place]
}

/// The words and numbers at some places, in lower case.
fn words(row: &Row, places: impl Iterator<Item = usize>) -> Vec<String> {
    let text = |at: usize| match row[at].as_ref() {
        ValueRef::Text(text) => String::from_utf8_lossy(text).to_lowercase(),
        ValueRef::Integer(number) => number.to_string(),
        ValueRef::Real(number) => number.to_string(),
        _ => String::new(),
    };
    let all = places.map(text).join(" ");
    all.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()).map_into().collect()
}

/// Places that are filled from one column alone, and have only values that it had. They tell which
/// rows were made from ones that the upgrade kept.
fn traced_columns(
    [source, heir]: [&UpgradedTable<'_>; 2],
    copies: &[Cells],
    lineage: &Lineage,
) -> Result<Vec<[usize; 2]>> {
    let traced = |to: usize| {
        let input = lineage.inputs(heir.table.id, heir.column(to).id)?.iter().exactly_one().ok()?;
        let from = source.columns.iter().position(|it| it.id == *input)? + 1;
        Some(([from, to], HashSet::<_>::from_iter(copies.iter().map(|copy| copy[to]))))
    };
    let mut unseen = Vec::from_iter((1..=heir.columns.len()).filter_map(traced));
    source.each_old(|row| {
        let row = cells(&row);
        unseen.iter_mut().for_each(|(pair, values)| _ = values.remove(&row[pair[0]]));
        Ok(())
    })?;
    Ok(unseen.into_iter().filter(|it| it.1.is_empty()).map(|it| it.0).collect())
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
    let is_id = |[_, to]: [usize; 2]| is_id(heir, to);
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
