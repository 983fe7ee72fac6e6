//! The tables that traffic reads and writes.

use crate::rows::COLUMNS;

pub struct Table {
    pub name: String,
    /// The version that made it.
    pub since: u32,
    /// Otherwise its key is its row's number.
    pub has_uuids: bool,
    /// The earlier table that its `parent_id` refers to.
    pub parent: Option<usize>,
    /// A trigger notes each change of a row's status in the table `activity`.
    pub logs_activity: bool,
    /// Those that follow [`COLUMNS`], in the order in which they were added.
    pub extras: Vec<Extra>,
}

pub struct Extra {
    pub name: String,
    pub content: Content,
    pub since: u32,
    /// Otherwise every row has its default.
    pub is_written: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Content {
    /// The row's place in its table, which a UUID doesn't tell.
    Number,
    ParentKey,
    /// 0 or 1, with a default of 0.
    Flag,
    /// A word or two, or NULL.
    Label,
    Time,
    Money,
}

impl Table {
    pub fn plain(name: &str) -> Self {
        let (name, extras) = (name.into(), Vec::new());
        Self { name, since: 1, has_uuids: false, parent: None, logs_activity: false, extras }
    }

    /// The column that sorts rows in the order in which they were inserted.
    pub fn order(&self) -> &'static str {
        if self.has_uuids { "number" } else { "id" }
    }

    /// The columns that a client of this version knows.
    pub fn columns_at(&self, version: u32) -> impl Iterator<Item = &str> {
        self.columns_while(move |extra| extra.since <= version)
    }

    /// The columns that an insert sets.
    pub fn written_columns(&self) -> impl Iterator<Item = &str> {
        self.columns_while(|extra| extra.is_written)
    }

    fn columns_while(&self, is_wanted: impl Fn(&&Extra) -> bool) -> impl Iterator<Item = &str> {
        COLUMNS.split(", ").chain(self.extras.iter().take_while(is_wanted).map(|it| &*it.name))
    }
}
