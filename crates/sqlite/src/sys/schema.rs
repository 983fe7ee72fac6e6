//! Tables, their columns and their indexes.

use super::*;
use std::iter::successors;

impl Schema {
    pub fn tables(self) -> impl Iterator<Item = Table> {
        let entries = successors(self.first_table(), |it| it.next());
        entries.filter_map(|it| NonNull::new(it.data()).map(Table))
    }
}

impl Table {
    #[inline]
    pub fn columns(self) -> Array<Column> {
        // SAFETY: the table has so many.
        unsafe { Array::new(self.first_column(), self.column_count()) }
    }

    /// The column of this name, after its place.
    pub fn column_named(self, name: Text) -> Option<(i32, Column)> {
        let place = self.place_of(name);
        Some((place, self.columns().get(place)?))
    }

    /// Whether the column is an `INTEGER PRIMARY KEY`.
    pub fn is_rowid(self, column: i32) -> bool {
        column == self.rowid_column().into()
    }

    /// In the order in which a write numbers their cursors.
    pub fn indexes(self) -> impl Iterator<Item = Index> {
        successors(self.first_index(), |it| it.next())
    }

    /// A virtual table's module.
    pub fn module(self, db: Db) -> Option<Module> {
        (self.kind() == TABTYP_VTAB).then(|| db.module(self.module_arguments().get()))?
    }

    /// Returns whether it is a virtual table that was open.
    pub fn close_if_virtual(self, db: Db) -> bool {
        let is_open = self.kind() == TABTYP_VTAB && !self.connections().is_null();
        if is_open {
            // SAFETY: it is virtual, and is counted by each statement that still refers to it.
            unsafe { self.disconnect(db) };
        }
        is_open
    }
}

impl Column {
    pub fn is_generated(self) -> bool {
        self.flags().has(COLFLAG_GENERATED)
    }

    pub fn has_default(self) -> bool {
        self.default_place() != 0 && !self.is_generated()
    }
}

impl Index {
    pub fn is_unique(self) -> bool {
        self.on_conflict() != OE_None
    }

    /// How many fields it was declared with. Those that find the row come after them.
    pub fn key_length(self) -> i32 {
        self.key_count().into()
    }

    /// Each field's place, and then its column's in the table, or `XN_ROWID` or `XN_EXPR`.
    pub fn columns(self) -> impl Iterator<Item = (i32, i32)> {
        // SAFETY: the index has so many.
        let all = unsafe { Array::<Field<i16>>::new(self.first_column(), self.column_count()) };
        all.numbered().map(|(field, column)| (field, column.get().into()))
    }

    pub fn key_columns(self) -> impl Iterator<Item = (i32, i32)> {
        self.columns().take(self.key_count().into())
    }

    /// Of all its rows, and then for each field of its key.
    pub fn estimates(self) -> Array<Field<i16>> {
        // SAFETY: the index has so many.
        unsafe { Array::new(self.first_estimate(), self.key_length() + 1) }
    }

    pub fn key_collations(self) -> Array<Field<Text>> {
        // SAFETY: each field has one.
        unsafe { Array::new(self.first_collation(), self.key_count()) }
    }
}

impl ForeignKey {
    /// Their names, or `None` for each if it refers to the primary key without naming that.
    pub fn parent_columns(self) -> impl Iterator<Item = Option<Text>> {
        // SAFETY: the key has so many.
        (0..self.column_count()).map(move |place| unsafe { self.parent_column(place) })
    }

    /// Their places in the child table.
    pub fn child_columns(self) -> impl Iterator<Item = i32> {
        // SAFETY: the key has so many.
        (0..self.column_count()).map(move |place| unsafe { self.child_column(place) })
    }
}

impl KeyInfo {
    pub fn sort_flags(self) -> Array<Field<u8>> {
        // SAFETY: each field has a byte.
        unsafe { Array::new(self.first_flags(), self.count()) }
    }
}
