//! The values of one column, without the blank ones, so that two columns can be compared whatever
//! became of their rows' order.

use crate::failed;
use crate::releases::is_blank;
use rusqlite::Connection;
use std::hash::{DefaultHasher, Hasher};
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Result, Value};
use tidewater_schema::from_sqlite;
use tidewater_schema::sql::{commas, quote};
use tidewater_transfer::{each_row, first_row, select_values};

/// A hash for each row, in order.
#[derive(Default)]
pub struct Values(Vec<u64>);

/// A conversion that loses nothing makes neither number smaller.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spread {
    distinct: usize,
    pub rows: usize,
}

impl Spread {
    pub fn covers(self, other: Self) -> bool {
        self.distinct >= other.distinct && self.rows >= other.rows
    }
}

impl Values {
    /// Each value is taken together with what its row has in the columns `beside`.
    pub fn read(from: (&Connection, &Table), column: &Column, beside: &[&Column]) -> Result<Self> {
        let mut hashes = Vec::new();
        each_hash(from, column, beside, |value, key| {
            hashes.extend(value.map(|it| it ^ key.rotate_left(1)))
        })?;
        hashes.sort_unstable();
        Ok(Self(hashes))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn spread(&self) -> Spread {
        Spread { distinct: self.0.chunk_by(u64::eq).count(), rows: self.0.len() }
    }

    pub fn add(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort_unstable();
    }

    /// Takes each value away as many times as `other` has it.
    pub fn without(&self, other: &Self) -> Self {
        let mut others = other.0.iter().peekable();
        let stays = |hash: &&u64| {
            while others.next_if(|it| it < hash).is_some() {}
            others.next_if_eq(hash).is_none()
        };
        Self(self.0.iter().filter(stays).copied().collect())
    }

    /// Whether it has each of the other's values at least once.
    pub fn lists(&self, other: &Self) -> bool {
        other.0.iter().all(|hash| self.0.binary_search(hash).is_ok())
    }
}

/// For each row, in order, the hashes of its key and of a value that isn't blank.
pub struct Keyed(Vec<(u64, Option<u64>)>);

impl Keyed {
    pub fn read(from: (&Connection, &Table), column: &Column, key: &[&Column]) -> Result<Self> {
        let mut rows = Vec::new();
        each_hash(from, column, key, |value, key| rows.push((key, value)))?;
        rows.sort_unstable();
        Ok(Self(rows))
    }

    /// Whether it has the same keys, and one value where `old` had two.
    pub fn blurs(&self, old: &Self) -> bool {
        if !self.0.iter().map(|it| it.0).eq(old.0.iter().map(|it| it.0)) {
            return false;
        }
        let pairs = self.0.iter().zip(&old.0).filter_map(|(new, old)| Some((new.1, old.1?)));
        let mut pairs = Vec::from_iter(pairs);
        pairs.sort_unstable();
        pairs.windows(2).any(|it| it[0].0 == it[1].0 && it[0].1 != it[1].1)
    }
}

/// A column in a file, and the key of its rows.
pub type Side<'a> = ((&'a Connection, &'a Table), &'a Column, &'a [&'a Column]);

/// Whether each old value stands whole within its row's new one, as when columns are joined.
pub fn quotes_all([(old, column, key), (new, heir, new_key)]: [Side<'_>; 2]) -> Result<bool> {
    let names = Vec::from_iter([column].iter().chain(key).map(|it| quote(&it.name)));
    let tests = has_key(new_key);
    let find = format!(
        "SELECT 1 FROM {} WHERE instr({}, ?){tests}",
        quote(&new.1.name),
        quote(&heir.name)
    );
    let mut has_all = true;
    each_row(old.0, &select_values(&quote(&old.1.name), &names), |row| {
        has_all =
            has_all && (is_blank(row[0].as_ref()) || first_row(new.0, &find, &row)?.is_some());
        Ok(())
    })?;
    Ok(has_all)
}

/// Whether one sum, product or quotient gives each row's new number from its old one and the `others`,
/// so that the old one can be worked out again.
pub fn can_be_solved(
    [(old, column, key), (new, heir, new_key)]: [Side<'_>; 2],
    others: &[&Column],
) -> Result<bool> {
    /// Each takes the new number, the old one and the others, and must give the same for all rows.
    type Rule = fn(f64, f64, &[f64]) -> f64;
    const RULES: [Rule; 5] = [
        |new, old, others| new / old / others.iter().product::<f64>(),
        |new, old, others| new / old * others.iter().product::<f64>(),
        |new, old, others| new * old / others.iter().product::<f64>(),
        |new, old, others| (new - others.iter().sum::<f64>()) / old,
        |new, old, others| (new + others.iter().sum::<f64>()) / old,
    ];
    let number = |value: &Value| match *value {
        Value::Integer(it) => it as f64,
        Value::Real(it) => it,
        _ => f64::NAN,
    };
    let names = Vec::from_iter([column].iter().chain(others).chain(key).map(|it| quote(&it.name)));
    let (name, table) = (quote(&heir.name), quote(&new.1.name));
    let find = format!("SELECT {name} FROM {table} WHERE 1{}", has_key(new_key));
    let mut holding = Vec::from(RULES.map(|rule| (rule, None)));
    each_row(old.0, &select_values(&quote(&old.1.name), &names), |row| {
        let (inputs, key) = row.split_at(1 + others.len());
        if !holding.is_empty() && !is_blank(inputs[0].as_ref()) {
            let inputs = Vec::from_iter(inputs.iter().map(number));
            let result = first_row(new.0, &find, key)?.map_or(f64::NAN, |it| number(&it[0]));
            holding.retain_mut(|(rule, first)| {
                let factor = rule(result, inputs[0], &inputs[1..]);
                (factor / *first.get_or_insert(factor) - 1.0).abs() < 1e-12
            });
        }
        Ok(())
    })?;
    Ok(!holding.is_empty())
}

fn has_key(key: &[&Column]) -> String {
    String::from_iter(key.iter().map(|it| format!(" AND {} IS ?", quote(&it.name))))
}

/// Gives `take` a hash of each row's value, unless that is blank, and one of its columns `beside`.
fn each_hash(
    (file, table): (&Connection, &Table),
    column: &Column,
    beside: &[&Column],
    mut take: impl FnMut(Option<u64>, u64),
) -> Result<()> {
    let names = [column].into_iter().chain(beside.iter().copied()).map(|it| quote(&it.name));
    let select = format!("SELECT {} FROM {}", commas(names), quote(&table.name));
    let mut select = file.prepare(&select).map_err(failed)?;
    let (mut rows, mut bytes) = (select.raw_query(), Vec::new());
    while let Some(row) = rows.next().map_err(failed)? {
        let value = |at| from_sqlite(row.get_ref_unwrap(at));
        let [own, others] = [0..1, 1..1 + beside.len()].map(|places| {
            bytes.clear();
            places.for_each(|at| value(at).encode(&mut bytes));
            let mut hasher = DefaultHasher::new();
            hasher.write(&bytes);
            hasher.finish()
        });
        take((!is_blank(value(0))).then_some(own), others);
    }
    Ok(())
}
