//! The conversions that provably keep each value of a column. A restore passes no others unasked.
//!
//! Each old value must be found again in its row: unchanged, or whole within a text, or by one exact
//! sum, product or quotient for all rows. It goes by the values, whatever SQL computed them.

use crate::counterparts::rowid_of;
use crate::failed;
use crate::releases::is_blank;
use rusqlite::Connection;
use std::collections::HashMap;
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Result, Value};
use tidewater_schema::from_sqlite;
use tidewater_schema::sql::{commas, quote};
use tidewater_transfer::{digest, each_row};

/// How many other columns are tried as the second operand.
const MOST_OTHERS: usize = 64;

/// Each takes the old number and another column's, and gives `a` and `b` for `new = a + b * constant`.
type Rule = fn(f64, f64) -> [f64; 2];
const ALONE: [Rule; 2] = [|old, _| [0.0, old], |old, _| [old, 1.0]];
const WITH_ANOTHER: [Rule; 5] = [
    |old, other| [0.0, old * other],
    |old, other| [0.0, old / other],
    |old, other| [0.0, other / old],
    |old, other| [other, old],
    |old, other| [-other, old],
];

/// One column, before or after a release.
pub struct Side<'a> {
    pub file: &'a Connection,
    pub table: &'a Table,
    pub column: &'a Column,
    /// What its rows are paired by. With no key, they are paired in their stored order.
    pub key: &'a [&'a Column],
}

impl Side<'_> {
    /// Each row is the value, its text, the key and the `others`.
    fn select(&self, others: &[&Column], skipped: u64) -> String {
        let (column, table) = (quote(&self.column.name), quote(&self.table.name));
        let rest = self.key.iter().chain(others).map(|it| format!(", {}", quote(&it.name)));
        let order = self.key.iter().map(|it| format!("{} COLLATE BINARY", quote(&it.name)));
        let order = commas(order.chain([rowid_of(self.table).unwrap_or("NULL").into()]));
        format!(
            "SELECT {column}, CAST({column} AS TEXT){} FROM {table} NOT INDEXED ORDER BY {order} \
             LIMIT -1 OFFSET {skipped}",
            String::from_iter(rest)
        )
    }
}

/// What an old NULL, zero or empty text stands for.
#[derive(Clone, Copy, PartialEq)]
pub enum Blanks {
    /// No value, as in a column that has only just been added.
    AreNothing,
    /// A value like any other, such as that a row is not deleted.
    AreValues,
}

/// `others` are old columns whose values last. The first `skipped` new rows were there before.
pub fn keeps_values(
    [old, new]: [Side<'_>; 2],
    others: &[&Column],
    skipped: u64,
    blanks: Blanks,
) -> Result<bool> {
    let (others, key) = (&others[..others.len().min(MOST_OTHERS)], 2..2 + old.key.len());
    let mut select = new.file.prepare(&new.select(&[], skipped)).map_err(failed)?;
    let read = |row: &rusqlite::Row<'_>| {
        Ok(Vec::from_iter((0..key.end).map(|at| from_sqlite(row.get_ref_unwrap(at)).to_value())))
    };
    let mut rows = select.query_map([], read).map_err(failed)?.peekable();
    let (mut proof, mut has_all) = (Proof::new(others.len()), true);
    each_row(old.file, &old.select(others, 0), |was| {
        let is_another = |it: &rusqlite::Result<Vec<Value>>| {
            it.as_ref().is_ok_and(|it| it[key.clone()] != was[key.clone()])
        };
        // A blank value needs no row.
        let is_needed = !is_blank(was[0].as_ref());
        while is_needed && rows.next_if(is_another).is_some() {}
        let is_trivial = |now: &Value| match blanks {
            Blanks::AreNothing => was[0] == Value::Null || (!is_needed && is_blank(now.as_ref())),
            Blanks::AreValues => !is_needed && was[0] == *now,
        };
        match rows.next_if(|it| !is_another(it)).transpose().map_err(failed)? {
            None => has_all &= !is_needed,
            Some(now) if is_trivial(&now[0]) => {}
            // Nothing tells a NULL that was filled from a value that was there already.
            Some(_) if was[0] == Value::Null => has_all = false,
            Some(now) => proof.add([&was[..2], &now[..2]], &was[key.end..]),
        }
        Ok(())
    })?;
    Ok(has_all && proof.holds())
}

/// The explanations that fit all rows so far.
struct Proof {
    is_unchanged: bool,
    /// For each new value the old one that it contains, as digests.
    quoted: Option<HashMap<u64, u64>>,
    /// Each has the place of its other column, and its constant once a row has shown that.
    rules: Vec<(Rule, usize, Option<f64>)>,
    first: Option<[Value; 2]>,
    /// A constant explains any one value, so it takes two that differ both before and after.
    varies: bool,
}

impl Proof {
    fn new(others: usize) -> Self {
        let rules = (0..others).flat_map(|at| WITH_ANOTHER.map(|rule| (rule, at, None)));
        let rules = ALONE.map(|rule| (rule, 0, None)).into_iter().chain(rules).collect();
        Self { is_unchanged: true, quoted: Some(HashMap::new()), rules, first: None, varies: false }
    }

    /// Each side is a value and its text.
    fn add(&mut self, [was, now]: [&[Value]; 2], others: &[Value]) {
        let [old, new] = [number(&was[0]), number(&now[0])];
        let is_same =
            was[0] == now[0] || old == new || (was[1] == now[1] && (old.is_nan() || new.is_nan()));
        self.is_unchanged &= is_same;
        let [first_old, first_new] =
            self.first.get_or_insert_with(|| [was[0].clone(), now[0].clone()]);
        self.varies |= *first_old != was[0] && *first_new != now[0];
        let is_quoted = match (&was[1], &now[0]) {
            (Value::Text(old), Value::Text(new)) => {
                old.is_empty() || new.windows(old.len()).any(|it| *it == old[..])
            }
            _ => false,
        };
        self.quoted.take_if(|quoted| {
            let [old, new] = [was, now].map(|it| digest([it[0].as_ref()]));
            !(is_same || is_quoted) || *quoted.entry(new).or_insert(old) != old
        });
        self.rules.retain_mut(|(rule, other, constant)| {
            let [a, b] = rule(old, others.get(*other).map_or(f64::NAN, number));
            if b == 0.0 {
                return old == 0.0 && new == a;
            }
            let constant = *constant.get_or_insert((new - a) / b);
            constant != 0.0 && (a + b * constant - new).abs() <= 1e-13 * new.abs().max(a.abs())
        });
    }

    fn holds(&self) -> bool {
        self.is_unchanged || (self.varies && (self.quoted.is_some() || !self.rules.is_empty()))
    }
}

/// Arithmetic can't vouch for the last digits of a larger integer.
fn number(value: &Value) -> f64 {
    match *value {
        Value::Integer(it) if it.unsigned_abs() < 1 << 43 => it as f64,
        Value::Real(it) => it,
        _ => f64::NAN,
    }
}
