//! Keeps a new parent from inheriting the children that 0.3.1 or earlier left behind.
//!
//! They stay as they are stored until a row takes their key. As that transaction ends they are parted
//! from it, unless it has written them itself.

use super::{Fate, Fates, LooseKey, VALUES_TO_A_STATEMENT, bound, encoded, insist};
use crate::sql::commas;
use rusqlite::Connection;
use std::collections::BTreeSet;

impl LooseKey {
    /// Whether any such child may be left.
    pub fn has_orphans(&self, connection: &Connection) -> rusqlite::Result<bool> {
        if !self.may_have_orphans {
            return Ok(false);
        }
        let (child, columns) = (&self.child_name, self.columns.iter());
        let listed =
            commas(columns.clone().zip(1..).map(|(it, n)| format!("{} column{n}", it.child)));
        let whole = String::from_iter(columns.map(|it| format!(" AND {} NOTNULL", it.child)));
        let keys = format!("SELECT {listed} FROM main.{child} WHERE 1{whole}");
        connection
            .prepare(&format!("SELECT 1 FROM ({keys}) gone WHERE {}", self.is_missing()))?
            .exists([])
    }

    pub(super) fn part_orphans(
        &self,
        connection: &Connection,
        fates: &Fates,
    ) -> rusqlite::Result<()> {
        // A key that a row held at the start may be spelled otherwise when it is taken again.
        let (mut taken, mut held, mut written) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for (fate, values) in fates.of(self) {
            match (fate, self.split(values).0) {
                (Fate::Taken, key) if !held.contains(key) => _ = taken.insert(key),
                (Fate::Deleted | Fate::Changed, key) if !taken.contains(key) => {
                    _ = held.insert(key)
                }
                (Fate::Claimed, _) => _ = written.insert(values),
                _ => {}
            }
        }
        let found = self.children(connection, &taken)?;
        if found.is_empty() {
            return Ok(());
        }
        let rightful = self.children(connection, &held)?;
        let row = commas(vec!["?"; self.identity_places.len().max(1)]);
        let part = format!("{} WHERE ({}) = ({row})", self.parting(), self.identity);
        let mut orphans = found.difference(&rightful).filter(|it| !written.contains(&it[..]));
        orphans.try_for_each(|orphan| insist(connection, &part, &[orphan]))
    }

    /// The identities of the children of these keys.
    fn children(
        &self,
        connection: &Connection,
        keys: &BTreeSet<&[u8]>,
    ) -> rusqlite::Result<BTreeSet<Vec<u8>>> {
        let mut found = BTreeSet::new();
        for keys in
            Vec::from_iter(keys.iter().copied()).chunks(VALUES_TO_A_STATEMENT / self.columns.len())
        {
            let (child, among) = (&self.child_name, self.is_among(keys.len(), "1"));
            let select = format!("SELECT {} FROM main.{child} WHERE {among}", self.identity);
            for identity in connection.prepare(&select)?.query_map(bound(keys), encoded)? {
                found.insert(identity?);
            }
        }
        Ok(found)
    }
}
