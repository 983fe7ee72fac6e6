//! The tables behind full-text indexes and R*Trees that keep pieces of deleted rows.
//!
//! They are part of the past, so a token that may not read all of that can only search them.
//! SQLite's authorizer can't decide that alone: an index reads its own tables by SQL too, and the
//! columns of a `USING` join are never reported. So this goes by what a statement names.

use rustc_hash::{FxHashMap, FxHashSet};
use tidewater_model::{Code, Error};
use tidewater_schema::segments_of;
use tidewater_schema::sql::Tokens;

/// A module, the end of a table's name, and the column that has the pieces.
const PLACES: [(&str, &str, &str); 7] = [
    ("fts5", "_data", "block"),
    ("fts5", "_idx", "term"),
    ("fts4", "_segments", "block"),
    ("fts4", "_segdir", "root"),
    ("fts3", "_segments", "block"),
    ("fts3", "_segdir", "root"),
    ("rtree", "_node", "data"),
];

/// A virtual table, a view or a trigger.
pub struct Object {
    pub kind: String,
    pub name: String,
    pub sql: String,
}

/// All names are in lower case.
#[derive(Default)]
pub struct Remnants {
    /// Each table with its column.
    places: FxHashMap<String, &'static str>,
    /// The views and virtual tables that rest on those.
    readers: FxHashSet<String>,
    has_trigger: bool,
}

impl Remnants {
    pub fn of(objects: &[Object]) -> Self {
        let mut it = Self::default();
        for table in objects.iter().filter(|object| object.kind == "table") {
            let tokens = Tokens::new(&table.sql);
            let Some(using) = tokens.all().find(|at| tokens.is(*at, "USING")) else { continue };
            let (module, name) = (lower_name(&tokens, using + 1), table.name.to_ascii_lowercase());
            let places = PLACES.iter().filter(|place| module.starts_with(place.0));
            it.places.extend(places.map(|(_, ending, column)| (name.clone() + ending, *column)));
        }
        if !it.places.is_empty() {
            it.find_readers(objects);
        }
        it
    }

    fn find_readers(&mut self, objects: &[Object]) {
        let mut users: FxHashMap<String, Vec<&Object>> = FxHashMap::default();
        for object in objects {
            for name in table_names(&Tokens::new(&object.sql)) {
                users.entry(name).or_default().push(object);
            }
        }
        let mut found = Vec::from_iter(self.places.keys().cloned());
        while let Some(name) = found.pop() {
            for user in users.remove(&name).unwrap_or_default() {
                let name = user.name.to_ascii_lowercase();
                if user.kind == "trigger" {
                    self.has_trigger = true;
                } else if self.readers.insert(name.clone()) {
                    found.push(name);
                }
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    /// Whether this is an FTS3 or FTS4 table.
    pub fn has_segments(&self, table: &str) -> bool {
        !self.is_empty() && self.are_in(&segments_of(table), "root")
    }

    pub fn are_in(&self, table: &str, column: &str) -> bool {
        !self.is_empty() && self.places.get(&table.to_ascii_lowercase()) == Some(&column)
    }

    /// Whether a statement may read them, or make something that would. `is_reported` says that the
    /// authorizer saw a read as it was prepared.
    pub fn are_open_to(&self, sql: &str, writes: bool, is_reported: bool) -> bool {
        let tokens = Tokens::new(sql);
        if tokens.is(0, "DROP") && tokens.is_any(1, &["VIEW", "TRIGGER"]) {
            return false;
        }
        let may_read = is_reported
            || tokens.is(0, "CREATE")
            || tokens.all().any(|at| tokens.is_any(at, &["NATURAL", "USING"]));
        let mut names = table_names(&tokens).into_iter();
        writes && self.has_trigger
            || names
                .any(|it| self.readers.contains(&it) || may_read && self.places.contains_key(&it))
    }
}

/// The words that stand where a table can.
fn table_names(tokens: &Tokens<'_>) -> Vec<String> {
    const BEFORE_TABLE: [&str; 4] = ["REFERENCES", "INTO", "UPDATE", "TABLE"];
    // Only reserved words, as another may be an alias.
    const AFTER_TABLES: [&str; 8] =
        ["SELECT", "WHERE", "GROUP", "ORDER", "SET", "VALUES", "RETURNING", ";"];
    let mut names = Vec::new();
    // Whether a comma, at this depth of brackets and at each outer one, comes before a table.
    let (mut lists_tables, mut outer) = (false, Vec::new());
    let mut is_table = false;
    for at in tokens.all() {
        if is_table {
            names.push(lower_name(tokens, at));
        }
        if tokens.is(at, "USING") && !tokens.is(at + 1, "(") && tokens.is(at + 2, "(") {
            names.extend(names_in_arguments(tokens, at + 1));
        }
        if tokens.is(at, "(") {
            outer.push(lists_tables);
            lists_tables = is_table;
        } else if tokens.is(at, ")") {
            (lists_tables, is_table) = (outer.pop().unwrap_or(true), false);
        } else if tokens.is_any(at, &AFTER_TABLES) {
            (lists_tables, is_table) = (false, false);
        } else {
            let joins = tokens.is_any(at, &["FROM", "JOIN"]) && !tokens.follows(at, &["DISTINCT"]);
            lists_tables |= joins;
            let is_qualifier = is_table && (tokens.is(at, ".") || tokens.is(at + 1, "."));
            let is_conflict = is_table && (tokens.is(at, "OR") || tokens.is(at - 1, "OR"));
            is_table = is_qualifier
                || is_conflict
                || joins
                || tokens.is(at, "IN") && !tokens.is(at + 1, "(")
                || tokens.is_any(at, &BEFORE_TABLE)
                || tokens.is(at, "ON") && !lists_tables
                || tokens.is(at, ",") && lists_tables;
        }
    }
    names
}

/// Any of a module's arguments may name a table, but for the columns of a full-text index.
fn names_in_arguments(tokens: &Tokens<'_>, module: usize) -> Vec<String> {
    let has_columns = ["fts3", "fts4", "fts5"].iter().any(|it| tokens.names(module, it));
    let mut names = Vec::new();
    for argument in tokens.list(tokens.inside(module + 1)) {
        let text = tokens.text(argument.clone()).to_ascii_lowercase();
        match text.split_once('=') {
            // FTS4 takes all that follows `content=` for a name, spaces too.
            Some((_, value)) => names.extend([value, value.trim()].map(String::from)),
            None if has_columns => continue,
            None => {}
        }
        names.extend(argument.map(|at| lower_name(tokens, at)));
    }
    names
}

fn lower_name(tokens: &Tokens<'_>, at: usize) -> String {
    tokens.name(at).to_ascii_lowercase()
}

pub fn forbidden() -> Error {
    Code::Forbidden.error(
        "the tables behind an index keep pieces of deleted rows: query the index itself, or use a \
         token that was made with --history",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_counts_wherever_a_table_can_stand_and_not_as_a_column() {
        let counts = |sql| table_names(&Tokens::new(sql)).contains(&"x".to_owned());
        for sql in [
            "SELECT 1 FROM a, 'X'",
            "SELECT 1 FROM a JOIN b ON f(1, 2), main . [x]",
            "SELECT 1 FROM (SELECT 1 WHERE 1) AS window, ((a), (main.x))",
            "SELECT 1 FROM a NATURAL JOIN (x)",
            "SELECT 1 WHERE (1, 2) IN main.x",
            "UPDATE OR IGNORE x SET a = 1",
            "UPDATE a SET b = 1 FROM c, x",
            "CREATE INDEX i ON x (block)",
            "CREATE VIRTUAL TABLE v USING fts5(block, content = 'x')",
        ] {
            assert!(counts(sql), "{sql}");
        }
        for sql in [
            "INSERT INTO a(b, x) VALUES (1, new.x)",
            "SELECT b, x FROM a JOIN c USING (b, x) WHERE f(1, x) ORDER BY b, x",
            "CREATE INDEX i ON a (x)",
            "CREATE VIRTUAL TABLE v USING fts5(x, b)",
            "DELETE FROM a WHERE 1 IN (x, a.x) OR b IS DISTINCT FROM a.x",
            "DELETE FROM a RETURNING b, x",
        ] {
            assert!(!counts(sql), "{sql}");
        }
    }
}
