//! Follows a row with no primary key through what its client's own changes had foreign keys do to it.
//!
//! A file has no foreign keys. Until it pulls, its rows still refer to a parent that it has deleted or
//! given another key.

use super::changes::Changes;
use super::{KEYS, Likeness, OLD, any, is_note};
use crate::pushed::{Form, Verb, forms};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashMap, VecDeque};
use tidewater_catalog::json;
use tidewater_model::Value;
use tidewater_model::sql::Step;
use tidewater_schema::sql::{literal, quote};

/// Each push writes them.
const MOST_KEPT_BYTES: usize = 8 << 10;
/// For one row.
const MOST_FOLLOWED: usize = 8;

/// A primary key that a row has ceased to have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Departure {
    table: String,
    /// A digest of each value.
    old: Vec<u64>,
    /// It is empty if the row was deleted.
    new: Vec<Value>,
}

impl Departure {
    fn of(form: &Form, args: &[Value]) -> Option<Self> {
        if form.verb == Verb::Delete && !form.is_by_rowid() && !is_note(form) {
            let old = args.iter().map(digest).collect();
            return Some(Self { table: form.table.clone(), old, new: Vec::new() });
        }
        let table = form.table.strip_prefix(KEYS)?.into();
        let pairs = form.columns.iter().step_by(2).zip(args.as_chunks::<2>().0);
        let key = pairs.filter(|it| it.0.starts_with(OLD));
        let (old, new) = key.map(|(_, [old, new])| (digest(old), new.clone())).unzip();
        Some(Self { table, old, new })
    }
}

fn digest(value: &Value) -> u64 {
    let mut bytes = Vec::new();
    value.as_ref().encode(&mut bytes);
    crate::digest(&bytes) >> 16
}

/// The latest that a file has pushed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Departures(VecDeque<Departure>);

impl Departures {
    pub fn add(&mut self, steps: &[Step]) {
        let changes = forms(steps).into_iter().zip(steps);
        self.0.extend(changes.filter_map(|(form, it)| Departure::of(&*form?, &it.statement.args)));
        let mut bytes = 0;
        let kept = self.0.iter().rev().take_while(|it| {
            bytes += json(it).len();
            bytes <= MOST_KEPT_BYTES
        });
        self.0.drain(..self.0.len() - kept.count());
    }
}

/// Those, and then a batch's own.
pub struct Departed {
    /// Each with the first place in the batch that follows it.
    all: Vec<(usize, Departure)>,
    /// Each is listed under one of its old values.
    by_value: HashMap<u64, Vec<usize>>,
}

impl Departed {
    pub fn new(earlier: &Departures, changes: &Changes<'_>) -> Self {
        let own = |at| Some((at + 1, Departure::of(&*changes.form(at)?, changes.args(at))?));
        let earlier = earlier.0.iter().map(|it| (0, it.clone()));
        let all = Vec::from_iter(earlier.chain(changes.places().filter_map(own)));
        let mut by_value = HashMap::<u64, Vec<usize>>::new();
        for (number, (_, departure)) in all.iter().enumerate() {
            let listed = |value: &&u64| by_value.get(value).map_or(0, Vec::len);
            if let Some(rarest) = departure.old.iter().min_by_key(listed) {
                by_value.entry(*rarest).or_default().push(number);
            }
        }
        Self { all, by_value }
    }

    /// The first from `number` on whose whole key is among these values.
    fn next(&self, number: usize, values: &[(usize, u64)]) -> Option<usize> {
        let is_among = |old: &u64| values.iter().any(|it| it.1 == *old);
        let firsts = values.iter().filter_map(|(_, value)| {
            let listed = self.by_value.get(value)?;
            let later = &listed[listed.partition_point(|it| *it < number)..];
            later.iter().copied().find(|it| self.all[*it].1.old.iter().all(is_among))
        });
        firsts.min()
    }

    /// What the row of the note at `place` may have become, and SQL for whether it went with a parent.
    /// `referring` numbers its columns that have a foreign key. The note's `args` gain the new keys.
    pub(super) fn effects<'a>(
        &self,
        place: usize,
        row: &Likeness<'a>,
        referring: impl Iterator<Item = usize>,
        args: &mut Vec<Value>,
    ) -> (Likeness<'a>, String) {
        // Each value that a column may have had.
        let mut had = Vec::from_iter(referring.map(|it| (it, digest(&args[2 + 2 * it]))));
        let (mut becomes, mut deletes) = (vec![BTreeSet::new(); row.values.len()], BTreeSet::new());
        let (table, mut number) = (literal(row.table), 0);
        for _ in 0..MOST_FOLLOWED {
            let Some(found) = self.next(number, &had).filter(|it| self.all[*it].0 <= place) else {
                break;
            };
            let Departure { table: parent, old, new } = &self.all[found].1;
            let part = |value| old.iter().position(|it| *it == value);
            let parts = BTreeSet::from_iter(had.iter().filter_map(|it| Some((it.0, part(it.1)?))));
            // An action leaves no row with the old key.
            let values = parts.iter().map(|it| row.values[it.0].clone()).collect();
            let has_key = Likeness { values, ..*row }.test("o.", true);
            let has_acted =
                format!("NOT EXISTS (SELECT 1 FROM {} o WHERE {has_key})", quote(row.table));
            for (column, part) in parts {
                let (name, now) = (literal(row.values[column].0), quote(row.values[column].0));
                let by_action = |cases: &str| {
                    format!(
                        "({has_acted} AND (SELECT CASE {} {cases} END \
                         FROM pragma_foreign_key_list({table}) \
                         WHERE \"from\" = {name} COLLATE NOCASE AND \"table\" = {} COLLATE NOCASE) IS 1)",
                        if new.is_empty() { "on_delete" } else { "on_update" },
                        literal(parent)
                    )
                };
                let mut cases = format!(
                    "WHEN 'SET NULL' THEN r.{now} IS NULL WHEN 'SET DEFAULT' THEN \
                     trim(quote(r.{now}), '''') = (SELECT trim(coalesce(dflt_value, 'NULL'), '''') \
                     FROM pragma_table_info({table}) WHERE name = {name})"
                );
                if let Some(value) = new.get(part) {
                    had.push((column, digest(value)));
                    args.push(value.clone());
                    cases += &format!(" WHEN 'CASCADE' THEN r.{now} IS ?{}", args.len());
                } else {
                    deletes.insert(by_action("WHEN 'CASCADE' THEN 1"));
                }
                becomes[column].insert(by_action(&cases));
            }
            number = found + 1;
        }
        let mut values = row.values.clone();
        for ((name, value, _), tests) in
            values.iter_mut().zip(becomes).filter(|it| !it.1.is_empty())
        {
            *value = format!("iif({}, r.{}, {value})", any(tests), quote(name));
        }
        (Likeness { values, ..*row }, any(deletes))
    }
}
