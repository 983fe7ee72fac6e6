//! What a release's statements tell of a table, and its rows before and after can't.
//!
//! A table is given by its last name, and followed through the release's renames.

use crate::routes::json::is_keyed_by_rowid;
use std::collections::BTreeSet;
use tidewater_model::schema::{ObjectKind, Schema, Table};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Tokens, mentions};

/// In lower case.
type Names = BTreeSet<String>;

/// A query with none of these hardly gives a row its place among others.
const COUNTING: &[&str] = &[
    "OVER",
    "LIMIT",
    "UNION",
    "count",
    "sum",
    "total",
    "max",
    "min",
    "group_concat",
    "string_agg",
    "json_group_array",
    "rowid",
    "_rowid_",
    "oid",
];

pub struct Script<'a> {
    tokens: Tokens<'a>,
    /// All but those that make triggers.
    statements: Vec<Span>,
    triggers: Vec<Span>,
}

impl<'a> Script<'a> {
    pub fn new(sql: &'a str) -> Self {
        let tokens = Tokens::new(sql);
        let makes_trigger = |it: &Span| {
            tokens.is(it.start, "CREATE") && (1..=2).any(|n| tokens.is(it.start + n, "TRIGGER"))
        };
        let (triggers, statements) = tokens.statements().into_iter().partition(makes_trigger);
        Self { tokens, statements, triggers }
    }

    pub fn deletes_from(&self, table: &str) -> bool {
        self.first_delete(table).is_some()
    }

    /// Whether SQLite may give a new row a deleted one's rowid, where that is what tells rows apart.
    pub fn reuses_rowids(&self, table: &Table) -> bool {
        let mut columns = table.columns.iter().filter(|it| it.generated.is_none()).enumerate();
        let id =
            columns.find(|(_, it)| table.primary_key == [it.id]).map(|(at, it)| (at, &*it.name));
        (table.primary_key.is_empty() || is_keyed_by_rowid(table))
            && !self.keeps_counter(table)
            && self.inserts_after_a_delete(&table.name, id)
    }

    /// How many rows it inserts, if it spells them all out. With that many new ids, none took an old one.
    pub fn inserted_rows(&self, table: &str) -> Option<usize> {
        let (tokens, names) = (&self.tokens, self.names(table));
        let inserts = self
            .statements
            .iter()
            .filter(|it| self.after(it, &["INTO"]).is_some_and(|it| names.contains(&it)));
        let rows = |insert: &Span| {
            let level = || tokens.level(insert.clone());
            let commas = level().filter(|at| tokens.is(*at, ",")).count();
            level().all(|at| !tokens.is(at, "SELECT")).then_some(1 + commas)
        };
        inserts.map(rows).sum()
    }

    /// A table that is made again may count from a lower id.
    fn keeps_counter(&self, table: &Table) -> bool {
        let names = self.names(&table.name);
        let resets = |it: &Span| {
            self.has(it, "sqlite_sequence") || self.made(it).is_some_and(|it| names.contains(&it))
        };
        mentions(&table.sql, "AUTOINCREMENT") && !self.statements.iter().any(resets)
    }

    /// `id` is the column that has the rowid, with its place. A rebuild's copy adds no row.
    fn inserts_after_a_delete(&self, table: &str, id: Option<(usize, &str)>) -> bool {
        let names = self.names(table);
        let Some(first) = self.first_delete(table) else { return false };
        self.statements[first..].iter().any(|it| {
            self.after(it, &["INTO"]).is_some_and(|target| names.contains(&target))
                && !self.copies(it, &names)
                && id.is_none_or(|id| !self.gives(it, id))
        })
    }

    /// Whether it may change values in rows that stay. So may a foreign key's action, or a trigger
    /// that it makes or that one of `schemas` has.
    pub fn updates(&self, table: &Table, schemas: &[&Schema]) -> bool {
        let names = self.names(&table.name);
        let acts = |sql: &str| {
            let tokens = Tokens::new(sql);
            tokens.all().any(|at| {
                tokens.is(at, "SET") || (tokens.is(at, "UPDATE") && tokens.follows(at, &["ON"]))
            })
        };
        let objects = schemas.iter().flat_map(|it| &it.objects);
        let triggers =
            objects.filter(|it| it.kind == ObjectKind::Trigger).map(|it| it.sql.as_str());
        let mut triggers =
            triggers.chain(self.triggers.iter().map(|it| self.tokens.text(it.clone())));
        acts(&table.sql)
            || triggers.any(|sql| acts(sql) && names.iter().any(|it| mentions(sql, it)))
            || self.statements.iter().any(|it| {
                let target = self
                    .updated(it)
                    .or_else(|| self.after(it, &["DO", "UPDATE"]).and(self.after(it, &["INTO"])));
                target.is_some_and(|it| names.contains(&it)) || self.copies(it, &names)
            })
    }

    /// Whether what it gives a row may depend on the table's other rows, as a running number does.
    /// Tables that don't last may pass that on.
    pub fn reads_other_rows(&self, table: &str, lasts: impl Fn(&str) -> bool) -> bool {
        let names = self.names(table);
        let (mut holders, mut ranked, mut counts) = (names.clone(), Names::new(), false);
        for statement in &self.statements {
            let updated = self.updated(statement);
            let filled = self.after(statement, &["INTO"]).or_else(|| self.made(statement));
            let Some(target) = updated.clone().or(filled) else { continue };
            if lasts(&target) && !names.contains(&target) {
                continue;
            }
            let reads = self.sources(statement).filter(|it| holders.contains(it)).count();
            let is_window = |at| self.tokens.is(at, "OVER") && self.tokens.follows(at, &[")"]);
            let has_window = statement.clone().any(is_window)
                || self.sources(statement).any(|it| ranked.contains(&it));
            // An insert into a scratch table may give each row an id.
            let gives_ids = !names.contains(&target) && self.after(statement, &["INTO"]).is_some();
            counts |= reads > 0 && (gives_ids || COUNTING.iter().any(|it| self.has(statement, it)));
            // A copy reads its own row.
            let reads_more = updated.is_some() || reads > 1;
            if reads > 0 && names.contains(&target) && (has_window || (reads_more && counts)) {
                return true;
            }
            ranked.extend((reads > 0 && has_window).then(|| target.clone()));
            holders.extend((reads > 0).then_some(target));
        }
        false
    }

    fn names(&self, table: &str) -> Names {
        let rename = |statement: &Span| {
            let mut at = statement.start;
            let old = self.tokens.eat(&mut at, &["ALTER", "TABLE"]).then(|| self.name(&mut at))?;
            self.tokens.eat(&mut at, &["RENAME", "TO"]).then(|| [old, self.name(&mut at)])
        };
        let renames = Vec::from_iter(self.statements.iter().filter_map(rename));
        let mut names = Names::from([table.to_ascii_lowercase()]);
        while let Some(both) = renames.iter().find(|[a, b]| names.contains(a) != names.contains(b))
        {
            names.extend(both.clone());
        }
        names
    }

    fn name(&self, at: &mut usize) -> String {
        self.tokens.eat_name(at).to_ascii_lowercase()
    }

    /// The name that follows some words, outside any parentheses.
    fn after(&self, statement: &Span, words: &[&str]) -> Option<String> {
        let mut places = self.tokens.level(statement.clone());
        places.find_map(|mut at| self.tokens.eat(&mut at, words).then(|| self.name(&mut at)))
    }

    fn has(&self, statement: &Span, name: &str) -> bool {
        statement.clone().any(|at| self.tokens.is(at, name) || self.tokens.names(at, name))
    }

    /// Its place. A rebuild loses nothing by emptying its new table first, or its old one last.
    fn first_delete(&self, table: &str) -> Option<usize> {
        let (names, all) = (self.names(table), &self.statements);
        let is_idle = |at: usize, name: &str| {
            let last = all[..at].iter().rfind(|it| self.has(it, name));
            let next = all[at + 1..].iter().find(|it| self.has(it, name));
            last.is_some_and(|it| self.made(it).as_deref() == Some(name) && !self.has(it, "SELECT"))
                || next.is_some_and(|it| {
                    self.tokens.is(it.start, "DROP") && self.tokens.is(it.start + 1, "TABLE")
                })
        };
        (0..all.len()).find(|at| {
            self.after(&all[*at], &["DELETE", "FROM"]).is_some_and(|it| {
                it.eq_ignore_ascii_case(table) || (names.contains(&it) && !is_idle(*at, &it))
            })
        })
    }

    /// Whether it fills a table from another that has or gets its name.
    fn copies(&self, statement: &Span, names: &Names) -> bool {
        let target = self.after(statement, &["INTO"]).filter(|it| names.contains(it));
        target.is_some_and(|target| {
            self.sources(statement).any(|it| it != target && names.contains(&it))
        })
    }

    /// Whether an insert gives a column a value, as far as its text shows.
    fn gives(&self, insert: &Span, (place, column): (usize, &str)) -> bool {
        let tokens = &self.tokens;
        let mut level = tokens.level(insert.clone()).skip_while(|at| !tokens.is(*at, "INTO"));
        let Some(next) = level.find(|at| tokens.is_any(*at, &["(", "VALUES", "SELECT", "DEFAULT"]))
        else {
            return false;
        };
        let place = match tokens.is(next, "(") {
            true => tokens.names_in(next).iter().position(|it| it.eq_ignore_ascii_case(column)),
            false => Some(place).filter(|_| !tokens.is(next, "DEFAULT")),
        };
        let row = |at: usize| match tokens.is(at, "SELECT") {
            true => Some(at + 1..insert.end),
            false => (tokens.is(at, "(") && tokens.follows(at, &["VALUES", ","]))
                .then(|| tokens.inside(at)),
        };
        let mut rows = tokens.level(next..insert.end).filter_map(row);
        place.is_some_and(|place| {
            !rows.any(|row| {
                tokens.list(row).get(place).is_some_and(|it| tokens.is(it.start, "NULL"))
            })
        })
    }

    fn updated(&self, statement: &Span) -> Option<String> {
        let tokens = &self.tokens;
        let is_verb = |at: &usize| tokens.is_any(*at, &["UPDATE", "INTO", "CREATE", "ALTER"]);
        let mut at = tokens.level(statement.clone()).find(is_verb)?;
        tokens.eat(&mut at, &["UPDATE"]).then(|| {
            at += if tokens.is(at, "OR") { 2 } else { 0 };
            self.name(&mut at)
        })
    }

    /// The table or view that it creates.
    fn made(&self, statement: &Span) -> Option<String> {
        let (tokens, start) = (&self.tokens, statement.start);
        let kind = (start + 1..start + 3).find(|at| tokens.is_any(*at, &["TABLE", "VIEW"]));
        let mut at = kind.filter(|_| tokens.is(start, "CREATE"))? + 1;
        tokens.eat(&mut at, &["IF", "NOT", "EXISTS"]);
        Some(self.name(&mut at))
    }

    /// Each name in one of its `FROM`s that may be a table's.
    fn sources(&self, statement: &Span) -> impl Iterator<Item = String> {
        let (tokens, end) = (&self.tokens, statement.end);
        let is_from =
            move |at: &usize| tokens.is(*at, "FROM") && !tokens.follows(*at, &["DISTINCT"]);
        statement.clone().filter(is_from).flat_map(move |from| {
            let ends = ["WHERE", "GROUP", "WINDOW", "ORDER", "SELECT", "FROM", "SET", ")"];
            let clause =
                tokens.level(from + 1..end).take_while(move |at| !tokens.is_any(*at, &ends));
            let starts = clause.filter(move |at| tokens.follows(*at, &["FROM", "JOIN", ","]));
            starts.map(move |mut at| self.name(&mut at))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_running_number_is_told_from_a_backfill() {
        let reads =
            |sql: &str| Script::new(sql).reads_other_rows("t", |it| ["t", "u"].contains(&it));
        let rebuild = |value: &str| {
            format!(
                "CREATE TABLE new(id, n); INSERT INTO new SELECT id, {value} FROM t;
                 DROP TABLE t; ALTER TABLE new RENAME TO t"
            )
        };
        for sql in [
            "UPDATE OR ABORT main.T SET n = (SELECT count(*) FROM \"t\" o WHERE o.id <= t.id)",
            "WITH r AS (SELECT id, rank() OVER (ORDER BY id) k FROM t) UPDATE t SET n = k FROM r",
            "UPDATE t SET n = (SELECT count(*) FROM u, t o WHERE o.id <= t.id)",
            "CREATE TEMP TABLE s(k INTEGER PRIMARY KEY, id); INSERT INTO s(id) SELECT id FROM t;
             UPDATE t SET n = (SELECT k FROM s WHERE s.id = t.id)",
            "UPDATE old SET n = (SELECT count(*) FROM old o); ALTER TABLE old RENAME TO t",
            "CREATE TEMP TABLE s AS SELECT id FROM t ORDER BY k;
             UPDATE t SET n = (SELECT rowid FROM s WHERE s.id = t.id)",
            "CREATE TEMP TABLE s AS SELECT t.id, count(*) k FROM t, t o WHERE o.id <= t.id GROUP BY 1;
             UPDATE t SET n = (SELECT k FROM s WHERE s.id = t.id)",
            &rebuild("row_number() OVER ()"),
            "CREATE TABLE s AS SELECT id, rank() OVER (ORDER BY k) FROM t;
             INSERT INTO new SELECT * FROM s; DROP TABLE t; ALTER TABLE new RENAME TO t",
            &rebuild("(SELECT count(*) FROM t o WHERE o.id <= t.id)"),
        ] {
            assert!(reads(sql), "{sql}");
        }
        for sql in [
            "UPDATE t SET n = (SELECT count(*) FROM u WHERE u.t = t.id), t = 1",
            "INSERT INTO u(name) SELECT DISTINCT name FROM t; UPDATE t SET n = (SELECT id FROM u)",
            "CREATE TRIGGER r AFTER INSERT ON t BEGIN UPDATE t SET n = (SELECT max(n) FROM t); END",
            "DELETE FROM t WHERE id IN (SELECT id FROM t); UPDATE t SET n = 1",
            "UPDATE t SET n = k * 100 WHERE id IN (SELECT id FROM t WHERE k > 0)",
            &rebuild("n * 100"),
        ] {
            assert!(!reads(sql), "{sql}");
        }
    }

    #[test]
    fn only_a_new_row_can_take_a_deleted_ones_id() {
        let may_take = |sql: &str| Script::new(sql).inserts_after_a_delete("t", Some((0, "id")));
        for (rows, is_new) in [
            ("VALUES (1, NULL), (2, 'b')", false),
            ("VALUES (1, 'a'), (NULL, 'b')", true),
            ("(name, ID) VALUES (NULL, 1)", false),
            ("(name) VALUES ('a')", true),
            ("SELECT NULL, name FROM u", true),
            ("SELECT * FROM u", false),
        ] {
            assert_eq!(may_take(&format!("DELETE FROM t; INSERT INTO t {rows}")), is_new, "{rows}");
        }
        assert!(may_take("DELETE FROM a; ALTER TABLE a RENAME TO t; INSERT INTO T DEFAULT VALUES"));
        assert!(!may_take("INSERT INTO t DEFAULT VALUES; DELETE FROM t; INSERT INTO u VALUES (1)"));
        assert!(!may_take(
            "DELETE FROM t WHERE n; INSERT INTO new SELECT * FROM t; ALTER TABLE new RENAME TO t"
        ));
    }
}
