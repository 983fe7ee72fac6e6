//! Has an upsert set only the columns that its client set, so that others' writes to the rest stay.

use super::changes::Changes;
use super::{CLASHES, Fate};
use crate::pushed::{Form, Verb};
use tidewater_model::Value;

/// A note has a bit for each, below the number of their group. That must fit one of JavaScript's numbers.
pub const COLUMNS_PER_NOTE: usize = 40;

#[derive(Default)]
pub struct SetColumns {
    places: Vec<i64>,
    /// The number and digest of the columns that took notes. The client may have altered them since.
    among: (i64, i64),
}

impl SetColumns {
    /// Says whether the change is such a note.
    pub fn add(&mut self, changes: &Changes<'_>, at: usize) -> bool {
        use Value::Integer;
        match *changes.args(at) {
            [_, Integer(bits), Integer(count), Integer(digest), _, Integer(fate)]
                if fate == Fate::Sets as i64
                    && changes.such(at, Verb::Insert, CLASHES).is_some() =>
            {
                let set = (0..COLUMNS_PER_NOTE as i64).filter(|it| (bits >> it) & 1 == 1);
                let first = (bits >> COLUMNS_PER_NOTE) * COLUMNS_PER_NOTE as i64;
                self.places.extend(set.map(|it| first + it));
                self.among = (count, digest);
                true
            }
            _ => false,
        }
    }

    pub fn narrow(&self, changes: &mut Changes<'_>, at: usize) -> Option<()> {
        let insert = changes.form(at).filter(|it| it.verb == Verb::Insert)?;
        let noted = insert.columns.get(..usize::try_from(self.among.0).ok()?)?;
        (digest_of_names(noted) == self.among.1).then_some(())?;
        let left = noted.iter().zip(0..).filter(|it| !self.places.contains(&it.1));
        let kept = left.map(|it| it.0.clone()).filter(|it| !insert.key.contains(it)).collect();
        let (sql, row) = (Form { kept, ..Form::clone(&insert) }.to_insert(), changes.take(at));
        changes.put(at, sql, row);
        Some(())
    }
}

pub fn digest_of_names<'a>(columns: impl IntoIterator<Item = &'a String>) -> i64 {
    let names = Vec::from_iter(columns.into_iter().map(|it| it.to_ascii_lowercase()));
    (crate::digest(names.join("\0").as_bytes()) as u32).into()
}
