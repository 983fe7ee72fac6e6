//! The part of a pull that brings a user's own rows, and shows nothing of anybody else's.
//!
//! The home says which rows are the user's, in the request that reads the marks, so all is of one LSN.
//! The records say which of them have changed, and the [digests](super::holdings) which have joined or left.

use super::changes::Net;
use super::holdings::{Digest, explain};
use super::lines::{Lines, List};
use super::pull::Pulling;
use super::schema::FileTable;
use super::values::write_array;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use tidewater_model::sql::{Rows, Statement};
use tidewater_model::{Result, TableId, ValueRef};
use tidewater_schema::sql::{commas, quote};

/// Of each table in which a file has rows of its user.
pub type Holdings = BTreeMap<TableId, Digest>;

/// How much of a user's rows in one table the home is asked for.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    Keys,
    Rows,
}

impl Extent {
    /// Of the columns that are read, among those that are sent.
    fn places(self, table: &FileTable) -> Vec<usize> {
        if self == Self::Keys { table.key.clone() } else { (0..table.columns.len()).collect() }
    }
}

/// The user's rows in one table, at the LSN where the pull ends.
pub struct Owned {
    /// In JSON.
    keys: HashSet<Vec<u8>>,
    digest: Digest,
    /// If they were asked for. Each is followed by its rowid, if it has one.
    rows: Option<Rows>,
}

impl Pulling<'_> {
    pub fn ask_for(&self, table: &FileTable, extent: Extent) -> Statement {
        let owner = table.owner.as_ref().expect("only such tables are asked for");
        let user = self.caller.user.as_deref().expect("only a user's tables have owners");
        let columns = extent.places(table).into_iter().map(|it| table.name_in_sql(it));
        let columns = columns.chain(table.rowid.map(String::from)).map(|it| format!("t0.{it}"));
        let (from, args) = owner.rows_of(&quote(&table.table.name), user);
        Statement::new(format!("SELECT {} {from}", commas(columns)), args.into())
    }

    /// `rows` answers [`Pulling::ask_for`].
    pub fn owned(&self, table: &FileTable, extent: Extent, rows: Rows) -> Owned {
        let (mut keys, mut digest) = (HashSet::new(), 0);
        let places = extent.places(table);
        let in_row = |place| places.iter().position(|it| it == place).expect("the key is read");
        let of_key = Vec::from_iter(table.key.iter().map(in_row));
        for row in Vec::from_iter(rows.values()).chunks(rows.columns.len()) {
            let key = of_key.iter().map(|place| row[*place]);
            // Several rows may have the same key if it has a NULL, so their rowids tell them apart.
            let has_null = key.clone().any(|it| it == ValueRef::Null);
            let rowid = row.get(places.len()).filter(|_| has_null).copied();
            let mut json = Vec::new();
            write_array(&mut json, key.chain(rowid));
            digest ^= self.phones.hash_of_key(&json);
            keys.insert(json);
        }
        Owned { keys, digest, rows: (extent == Extent::Rows).then_some(rows) }
    }

    /// The tables in which these changes may have changed the user's rows, or which rows are the user's.
    pub fn touched_by(&self, net: &Net) -> BTreeSet<TableId> {
        let is_touched = |(id, table): &(&TableId, &FileTable)| {
            let mut way = table.owner.iter().flat_map(|it| it.parents.iter().chain([*id]));
            way.any(|it| net.changes_to(*it).next().is_some())
        };
        self.schema.tables.iter().filter(is_touched).map(|it| *it.0).collect()
    }

    /// Keeps only the changes to `table` that concern the user, who had rows with the digest `had`. It
    /// says whether those account for all that has joined or left. If not, the table must be sent anew.
    pub fn narrow(&self, net: &mut Net, table: TableId, had: Digest, now: &Owned) -> bool {
        let (mut difference, mut suspects) = (had ^ now.digest, Vec::new());
        for (key, may_be_in_file) in net.changes_to(table) {
            match may_be_in_file {
                true => suspects.push(self.phones.hash_of_key(key)),
                false if now.keys.contains(key) => difference ^= self.phones.hash_of_key(key),
                false => {}
            }
        }
        let Some(changed_sides) = explain(difference, &suspects) else { return false };
        let mut changed_sides = changed_sides.into_iter();
        net.narrow(table, |key, may_be_in_file| {
            let is_owned = now.keys.contains(key);
            [may_be_in_file && Some(is_owned) != changed_sides.next(), is_owned]
        });
        true
    }
}

impl Owned {
    pub fn note_in(&self, holdings: &mut Holdings, table: TableId) {
        match self.digest {
            0 => holdings.remove(&table),
            digest => holdings.insert(table, digest),
        };
    }

    pub fn has_rows(&self) -> bool {
        self.rows.is_some()
    }

    /// Replaces the file's rows of the table, if all were asked for.
    pub async fn write(&self, lines: &mut Lines, table: &FileTable) -> Result<()> {
        let Some(rows) = &self.rows else { return Ok(()) };
        lines.line(format_args!(r#"{{"type":"clear","table":{}}}"#, table.table.id));
        for row in Vec::from_iter(rows.values()).chunks(rows.columns.len()) {
            let sent = row[..table.columns.len()].iter().copied();
            lines.item(List::Rows(table.table.id), |out| write_array(out, sent)).await?;
        }
        Ok(())
    }
}
