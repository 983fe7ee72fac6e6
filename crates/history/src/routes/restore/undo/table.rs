//! One table as an upgrade found it, as it left it, and as it is now.
//!
//! Tables and columns go by their ids, so renames and rebuilds don't matter. Every row is read in today's
//! shape: its rowid or NULL, and then each column that isn't generated. One that it lacks has its added default.

use crate::failed;
use crate::namesakes::name_in;
use crate::routes::json;
use rusqlite::{Connection, OptionalExtension};
use std::collections::BTreeSet;
use tidewater_lake::StoredRow;
use tidewater_model::schema::{Column, Table};
use tidewater_model::{ColumnId, Result, Value};
use tidewater_schema::Effects;
use tidewater_schema::sql::definition::is_constant;
use tidewater_schema::sql::{quote, rowid_name, same_value};
use tidewater_transfer::{RowId, each_row, first_row, is_same, select_values};

pub type Row = Vec<Value>;

/// What a row is known by: its primary key, or its rowid if it has none or a NULL in it.
#[derive(Clone)]
pub enum Id {
    Rowid([Value; 1]),
    Key(Vec<Value>),
}

impl Id {
    pub fn new(rowid: &Value, key: Vec<Value>) -> Self {
        match key.is_empty() || key.contains(&Value::Null) {
            true => Self::Rowid([rowid.clone()]),
            false => Self::Key(key),
        }
    }

    pub fn is_rowid(&self) -> bool {
        matches!(self, Self::Rowid(_))
    }

    pub fn values(&self) -> &[Value] {
        match self {
            Self::Rowid(rowid) => rowid,
            Self::Key(key) => key,
        }
    }

    pub fn in_table(&self, table: &Table) -> RowId {
        let values = Vec::from_iter(self.values().iter().map(Value::as_ref));
        RowId::new(&table.name, values[0], if self.is_rowid() { &[] } else { &values })
    }

    pub fn digest(&self) -> u64 {
        digest(self.values()) ^ u64::from(self.is_rowid())
    }
}

pub fn digest(values: &[Value]) -> u64 {
    tidewater_transfer::digest(values.iter().map(Value::as_ref))
}

/// The least that goes back by itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    Cell(usize),
    Row,
}

impl Part {
    pub fn digest(self, row: &Row) -> u64 {
        match self {
            Self::Cell(place) => digest(&row[place..=place]),
            Self::Row => digest(&row[1..]),
        }
    }

    pub fn is_alike(self, one: Option<&Row>, other: Option<&Row>) -> bool {
        let (Some(one), Some(other)) = (one, other) else {
            return one.is_none() == other.is_none();
        };
        let is_alike = |place: usize| is_same(one[place].as_ref(), other[place].as_ref());
        match self {
            Self::Cell(place) => is_alike(place),
            Self::Row => (1..one.len()).all(is_alike),
        }
    }
}

/// One row before and after the upgrade.
pub struct Change {
    pub id: Id,
    pub old: Option<Row>,
    pub new: Option<Row>,
}

/// How to read the table as one version stores it.
pub struct Reader {
    all: String,
    pub rowid: &'static str,
    /// For an [`Id::Key`], and for an [`Id::Rowid`].
    tests: [String; 2],
    by_id: [String; 2],
    key: Vec<usize>,
    lacking: Vec<(usize, Value)>,
}

impl Reader {
    fn new(table: &Table, columns: &[Column], key: &[usize]) -> Self {
        let rowid = rowid_name(table.columns.iter().map(|it| it.name.as_str()));
        let rowid = rowid.filter(|_| !table.without_rowid).unwrap_or("NULL");
        let (mut names, mut lacking) = (vec![rowid.to_owned()], Vec::new());
        for column in columns {
            let name = name_in(table, column.id);
            lacking.extend(name.is_none().then(|| (names.len(), column.added_default.clone())));
            names.push(name.unwrap_or("NULL".into()));
        }
        // The first test uses the index, and the second tells 'a' from 'A'.
        let test = |(n, place): (usize, &usize)| {
            format!("{} = ?{n} AND {}", names[*place], same_value(&names[*place], &format!("?{n}")))
        };
        let tests =
            [Vec::from_iter((1..).zip(key).map(test)).join(" AND "), format!("{rowid} = ?1")];
        let all = select_values(&quote(&table.name), &names);
        let by_id = tests.each_ref().map(|test| format!("{all} WHERE {test}"));
        Self { all, rowid, tests, by_id, key: key.to_vec(), lacking }
    }

    /// It takes the id's values as its first parameters.
    pub fn test(&self, id: &Id) -> &str {
        &self.tests[usize::from(id.is_rowid())]
    }

    fn filled(&self, mut row: Row) -> Row {
        self.lacking.iter().for_each(|(place, default)| row[*place] = default.clone());
        row
    }

    pub fn find(&self, file: &Connection, id: &Id) -> Result<Option<Row>> {
        let found = first_row(file, &self.by_id[usize::from(id.is_rowid())], id.values())?;
        // A row that has got a key is no longer known by its rowid.
        let has_key =
            |row: &Row| !self.key.is_empty() && self.key.iter().all(|at| row[*at] != Value::Null);
        Ok(found.filter(|row| has_key(row) != id.is_rowid()).map(|row| self.filled(row)))
    }

    fn each(&self, file: &Connection, mut take: impl FnMut(Row) -> Result<()>) -> Result<()> {
        each_row(file, &self.all, |row| take(self.filled(row)))
    }
}

pub struct UpgradedTable<'a> {
    /// As it is stored now.
    pub table: &'a Table,
    pub columns: Vec<Column>,
    /// Places in a row. It is empty if the table has had different primary keys.
    pub key: Vec<usize>,
    pub has_id: bool,
    pub now: Reader,
    old: (&'a Connection, Reader),
    new: (&'a Connection, Reader),
    earlier: [&'a Table; 2],
    /// The places of added columns in which a deleted row takes the default, as an older client's would.
    pub defaulted: Vec<usize>,
}

/// Whether a new row gets a value in the column that no older row shows by itself.
fn has_computed_default(schema: &Connection, table: &Table, column: &Column) -> Result<bool> {
    let sql = r#"SELECT dflt_value, "notnull" FROM pragma_table_info(?1) WHERE name = ?2"#;
    let read = |row: &rusqlite::Row<'_>| Ok((row.get(0)?, row.get(1)?));
    // A dropped column is not listed.
    let found = schema.query_row(sql, [&table.name, &column.name], read).optional();
    let (default, is_required): (Option<String>, bool) = found.map_err(failed)?.unwrap_or_default();
    Ok(column.added_default == Value::Null
        && default.is_some_and(|it| is_required || !is_constant(&it)))
}

impl<'a> UpgradedTable<'a> {
    pub fn new(
        [old, new]: [(&'a Connection, &'a Table); 2],
        table: &'a Table,
        schema: &Connection,
    ) -> Result<Self> {
        let mut columns = table.columns.clone();
        columns.retain(|it| it.generated.is_none());
        let all = [old.1, new.1, table];
        let keys = all.map(|it| BTreeSet::from_iter(&it.primary_key));
        let keeps_key = keys.iter().all(|key| *key == keys[0]);
        if !keeps_key && all.iter().any(|it| it.without_rowid) {
            return Err(super::unpaired(table, "it has had another primary key"));
        }
        let place = |id| columns.iter().position(|it| it.id == id).map(|place| place + 1);
        let key = table.primary_key.iter().copied().filter(|_| keeps_key).filter_map(place);
        let key = Vec::from_iter(key);
        let reader = |table| Reader::new(table, &columns, &key);
        let (now, earlier) = (reader(table), [old.1, new.1]);
        let [old, new] = [old, new].map(|(file, table)| (file, reader(table)));
        let mut defaulted = Vec::new();
        for (place, _) in &old.1.lacking {
            defaulted.extend(
                has_computed_default(schema, table, &columns[place - 1])?.then_some(*place),
            );
        }
        Ok(Self {
            defaulted,
            has_id: json::is_keyed_by_rowid(table),
            table,
            columns,
            key,
            now,
            old,
            new,
            earlier,
        })
    }

    pub fn column(&self, place: usize) -> &Column {
        &self.columns[place - 1]
    }

    pub fn place_of(&self, column: ColumnId) -> Option<usize> {
        Some(self.columns.iter().position(|it| it.id == column)? + 1)
    }

    pub fn id_of(&self, row: &Row) -> Id {
        Id::new(&row[0], self.key.iter().map(|place| row[*place].clone()).collect())
    }

    pub fn row_of(&self, stored: &StoredRow) -> Row {
        let values = stored.values(&self.columns).into_iter().map(|it| it.to_value());
        [json::rowid(stored).map_or(Value::Null, Value::Integer)]
            .into_iter()
            .chain(values)
            .collect()
    }

    /// As it compares with a deleted row, which had no value in the added columns.
    pub fn without_added(&self, row: Row) -> Row {
        self.old.1.filled(row)
    }

    /// Whether the column is the upgrade's or a later one's, and so had no earlier value.
    pub fn is_added(&self, place: usize) -> bool {
        self.old.1.lacking.iter().any(|it| it.0 == place)
    }

    /// The places at which a row that the upgrade kept differs.
    pub fn cells<'b>(&self, change: &'b Change) -> impl Iterator<Item = usize> + use<'b> {
        let (old, new) = (change.old.as_ref(), change.new.as_ref());
        let places = 1..old.and(new).map_or(0, Vec::len);
        places.filter(move |place| !Part::Cell(*place).is_alike(old, new))
    }

    pub fn change_of(&self, id: Id) -> Result<Change> {
        let (old, new) = (self.old.1.find(self.old.0, &id)?, self.new.1.find(self.new.0, &id)?);
        Ok(Change { id, old, new })
    }

    /// Whether the undo has written the row, and left only the values that the upgrade found in it.
    /// An added column may still hold another row's.
    pub fn is_put_back(&self, [current, wanted]: [&Connection; 2], id: &Id) -> Result<bool> {
        if self.key.is_empty() || !self.old.1.lacking.is_empty() {
            return Ok(false);
        }
        let (old, now) = (self.old.1.find(self.old.0, id)?, self.now.find(current, id)?);
        let row = self.now.find(wanted, id)?;
        let is_alike = |other: Option<Row>| Part::Row.is_alike(row.as_ref(), other.as_ref());
        Ok(is_alike(old) && !is_alike(now))
    }

    pub fn each_old(&self, take: impl FnMut(Row) -> Result<()>) -> Result<()> {
        self.old.1.each(self.old.0, take)
    }

    /// The rows that it inserted come first, as they may be in the others' way.
    pub fn each_change(&self, mut take: impl FnMut(Change) -> Result<()>) -> Result<()> {
        let ((before, old), (after, new)) = (&self.old, &self.new);
        new.each(after, |row| {
            let id = self.id_of(&row);
            match old.find(before, &id)? {
                None => take(Change { id, old: None, new: Some(row) }),
                Some(_) => Ok(()),
            }
        })?;
        old.each(before, |row| {
            let id = self.id_of(&row);
            match new.find(after, &id)? {
                new if Part::Row.is_alike(Some(&row), new.as_ref()) => Ok(()),
                new => take(Change { id, old: Some(row), new }),
            }
        })
    }

    /// Whether a migration may give this id to another row, or its row another id.
    pub fn may_rekey(&self, effects: &Effects, is_by_rowid: bool) -> bool {
        let id = self.table.id;
        self.earlier.iter().any(|table| effects.sets_key(table))
            || (is_by_rowid && effects.copies(id))
            || ((is_by_rowid || self.has_id) && effects.refills(id))
    }

    /// Whether the upgrade seems to have done so. A row that it left is then not known to be the one
    /// that it found under that id.
    pub fn is_rekeyed(&self, effects: &Effects) -> Result<bool> {
        let may_rekey = [false, true].map(|is_by_rowid| self.may_rekey(effects, is_by_rowid));
        if !may_rekey.contains(&true) {
            return Ok(false);
        }
        let is_set =
            Vec::from_iter(self.columns.iter().map(|it| effects.sets(self.table.id, it.id)));
        let (mut deletes, mut inserts, mut mixes) = (false, false, false);
        self.each_change(|change| {
            if may_rekey[usize::from(change.id.is_rowid())] {
                deletes |= change.new.is_none();
                inserts |= change.old.is_none();
                mixes |= self.cells(&change).any(|at| !is_set[at - 1] && !self.is_added(at));
            }
            Ok(())
        })?;
        Ok(mixes || (deletes && inserts))
    }

    /// Whether it left the rows that it found, if under other rowids, as a rebuild does.
    pub fn has_same_rows(&self) -> Result<bool> {
        let places = Vec::from_iter((1..=self.columns.len()).filter(|at| !self.is_added(*at)));
        let weigh = |row: Option<Row>| {
            row.map_or(0, |row| digest(&Vec::from_iter(places.iter().map(|at| row[*at].clone()))))
        };
        let mut balance = 0_u64;
        self.each_change(|change| {
            balance = balance.wrapping_add(weigh(change.new)).wrapping_sub(weigh(change.old));
            Ok(())
        })?;
        Ok(balance == 0)
    }

    pub fn has_rowid(&self, file: &Connection, rowid: &Value) -> Result<bool> {
        let id = Id::Rowid([rowid.clone()]);
        let mut select = file.prepare_cached(&self.now.by_id[1]).map_err(failed)?;
        select.exists(super::parameters(id.values())).map_err(failed)
    }
}
