//! Keeps full-text indexes and R*Trees in step with the rows that go back.
//!
//! What a trigger wrote to an ordinary table is in the upgrade's record, and goes back like any cell. A
//! virtual table's pages can't, so the steps of triggers that write to one are run, and no others.

use crate::failed;
use rusqlite::Connection;
use tidewater_model::Result;
use tidewater_model::schema::Table;
use tidewater_schema::sql::{Tokens, mentions, quote};

pub struct Indexes {
    /// Each virtual table's name and definition.
    all: Vec<(String, String)>,
    /// Temporary ones, which fire even on a connection that is loading.
    triggers: Vec<String>,
    /// The virtual tables that they write to.
    followed: Vec<String>,
    /// For each of the triggers: its table, whether an insert fires it, and its SQL with that of its views.
    reading: Vec<(String, bool, String)>,
    reads_views: bool,
}

impl Indexes {
    pub fn over(file: &Connection, tables: &[&Table]) -> Result<Self> {
        let read = |what: &str, test: &str| -> rusqlite::Result<Vec<(String, String)>> {
            let sql = format!("SELECT {what}, sql FROM sqlite_schema WHERE {test}");
            file.prepare(&sql)?.query_map([], |row| row.try_into())?.collect()
        };
        let all = read("name", "type = 'table' AND rootpage = 0").map_err(failed)?;
        let mut found = Self {
            all,
            triggers: Vec::new(),
            followed: Vec::new(),
            reading: Vec::new(),
            reads_views: false,
        };
        for (on, sql) in read("tbl_name", "type = 'trigger'").map_err(failed)? {
            if tables.iter().any(|it| it.name.eq_ignore_ascii_case(&on)) {
                found.follow(on, &sql);
            }
        }
        let views = read("name", "type = 'view'").map_err(failed)?;
        found.reads_views = views.iter().any(|(view, _)| found.mentions(view));
        for (.., sql) in &mut found.reading {
            let mut rest = Vec::from_iter(&views);
            while let Some(at) = rest.iter().position(|(view, _)| mentions(sql, view)) {
                *sql += &format!("\n{}", rest.swap_remove(at).1);
            }
        }
        Ok(found)
    }

    fn follow(&mut self, on: String, trigger: &str) {
        let tokens = Tokens::new(trigger);
        let is_begin =
            |at: &usize| tokens.is(*at, "BEGIN") && !tokens.follows(*at, &[".", "OF", ","]);
        let Some(begin) = tokens.level(tokens.all()).find(is_begin) else { return };
        let mut kept = String::new();
        for before in (begin..tokens.all().end).filter(|at| *at == begin || tokens.is(*at, ";")) {
            let mut at = before + 2 + if tokens.is(before + 2, "OR") { 2 } else { 0 };
            at += usize::from(tokens.is_any(at, &["INTO", "FROM"]));
            if let Some((index, _)) = self.all.iter().find(|(name, _)| tokens.names(at, name)) {
                kept += &format!("{};", tokens.text(tokens.until(before + 1, |_| false)));
                self.followed.push(index.clone());
            }
        }
        let head = tokens.text(1..begin);
        if !kept.is_empty() {
            let sql = format!("CREATE TEMP {head} BEGIN {kept} END");
            self.reading.push((on, (1..begin).any(|at| tokens.is(at, "INSERT")), sql.clone()));
            self.triggers.push(sql);
        }
    }

    /// Whether the triggers of one table, or just those `of_inserts`, may read another.
    pub fn looks_up(&self, [table, other]: [&Table; 2], of_inserts: bool) -> bool {
        let mut own = self.reading.iter().filter(|it| it.0.eq_ignore_ascii_case(&table.name));
        table.id != other.id && own.any(|it| (it.1 || !of_inserts) && mentions(&it.2, &other.name))
    }

    fn mentions(&self, name: &str) -> bool {
        let followed = self.all.iter().filter(|(index, _)| self.followed.contains(index));
        followed.map(|(_, sql)| sql).chain(&self.triggers).any(|sql| mentions(sql, name))
    }

    /// Whether the triggers may read or write the table.
    pub fn needs(&self, table: &Table) -> bool {
        self.reads_views || self.mentions(crate::releases::owner_name(table))
    }

    pub fn is_followed(&self, index: &str) -> bool {
        self.followed.iter().any(|it| it == index)
    }

    /// What its owner can do about one that isn't.
    pub fn advice(&self, index: &str) -> String {
        let has_content = |(name, sql): &(String, String)| {
            name == index && mentions(sql, "content") && !crate::tables::is_contentless(sql)
        };
        match self.all.iter().any(has_content) {
            true => format!(
                ". If it indexes a table, run INSERT INTO {0}({0}) VALUES ('rebuild')",
                quote(index)
            ),
            false => String::new(),
        }
    }

    pub fn install(&self, file: &Connection) -> Result<()> {
        self.triggers.iter().try_for_each(|sql| file.execute_batch(sql).map_err(failed))
    }
}
