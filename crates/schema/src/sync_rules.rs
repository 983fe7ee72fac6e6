//! Which rows of each table a user's phone gets, as an app's migrations have stated with `PRAGMA sync`.

mod restating;

use crate::Mistake;
use crate::plan::Plan;
use crate::settings::{self, column_named};
use crate::sql::Tokens;
use crate::sql::affinity::Affinity;
use crate::sql::definition::TableDefinition;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::schema::{AppVersion, Column, Schema, Table};
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::{ColumnId, Result, TableId};

const PRAGMA: &str = "sync";
/// From this version on, a migration must state each rule whose meaning it could change.
const RESTATED_SINCE: ClusterVersion = ClusterVersion(5);
/// A migration that ends with this restates every rule. It says what 0.5.0 did unasked, so a file may gain
/// it after it has been published. One folder can then serve a cluster that took it then, and a new one.
const AS_BEFORE: &str = "PRAGMA sync = 'as before';";
/// Each is a join in the queries that find a user's rows.
const MOST_PARENTS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SyncRule {
    Whole,
    ReadOnly,
    /// The rows that have the user's id in this column.
    ByOwner(ColumnId),
    /// The rows whose column has the primary key of one of the user's rows in that table.
    ByParent(ColumnId, TableId),
}

/// A table that has no rule is not synced. One that has been dropped keeps its rule, for older versions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SyncRules(pub BTreeMap<TableId, SyncRule>);

/// A table, and the column that leads from its rows towards their owner.
#[derive(Clone, Copy)]
pub struct OwnerStep<'a> {
    pub table: &'a Table,
    pub column: &'a Column,
    pub affinity: Affinity,
}

/// The rules that a version and those before it have stated.
pub fn sync_rules(version: &AppVersion) -> Result<SyncRules> {
    Ok(Plan::of(version)?.sync_rules.map(Since::into_inner).unwrap_or_default())
}

/// The migration's text, without that ending or any space at its end.
pub(crate) fn without_as_before(sql: &str) -> &str {
    let sql = sql.trim_end();
    sql.strip_suffix(AS_BEFORE).map_or(sql, |it| it.trim_end()).trim_end_matches(';')
}

/// Adds what a migration states to the `earlier` rules, and checks that all fit the schema that it ends with.
pub(crate) fn after(
    earlier: Option<Since<4, SyncRules>>,
    sql: &str,
    ([first, schema], live): ([&Schema; 2], &[&Schema]),
    in_force: ClusterVersion,
) -> Result<Option<Since<4, SyncRules>>, Mistake> {
    let restates = in_force >= RESTATED_SINCE && !sql.trim_end().ends_with(AS_BEFORE);
    let (sql, stated) = (without_as_before(sql), RefCell::new(BTreeSet::new()));
    let all = settings::after(earlier, (PRAGMA, sql, in_force), |rules: &mut SyncRules, words| {
        let dropped = first.table_named(&words.name(0)).filter(|it| schema.table(it.id).is_none());
        let Some(dropped) = dropped.filter(|_| restates) else {
            return rules.set(words, schema, live).map(|it| stated.borrow_mut().extend(it));
        };
        // The name stands for the table that older versions keep, and for any that has taken its place.
        let had = rules.0.get(&dropped.id).copied();
        let of_older = rules.set(words, first, live);
        stated.borrow_mut().insert(dropped.id);
        if schema.table_named(&dropped.name).is_none() {
            return of_older.map(drop);
        }
        // The rule is meant for the new table, so it gives nobody rows of the old one that they lacked.
        let may_widen = had != Some(SyncRule::Whole) && had.as_ref() != rules.0.get(&dropped.id);
        if of_older.is_err() || may_widen {
            rules.0.remove(&dropped.id);
        }
        rules.set(words, schema, live).map(|it| stated.borrow_mut().extend(it))
    })?;
    let rules = all.clone().map(Since::into_inner).unwrap_or_default();
    for table in &schema.tables {
        rules.way_to_owner(schema, table).map_err(|why| {
            let cause = format!("{why}: give {} another rule with PRAGMA {PRAGMA}", table.name);
            Mistake { line: None, cause }
        })?;
    }
    let unstated = rules.0.iter().filter(|it| restates && !stated.borrow().contains(it.0));
    let mut doubts = unstated.filter_map(|it| restating::doubt(it, sql, [first, schema], live));
    let Some(doubt) = doubts.next() else { return Ok(all) };
    let cause =
        format!("{doubt}. If another cluster has taken this file already, end it with {AS_BEFORE}");
    Err(Mistake { line: None, cause })
}

impl SyncRules {
    /// Gives the table that it has given a rule, if any.
    fn set(
        &mut self,
        words: &Tokens<'_>,
        schema: &Schema,
        live: &[&Schema],
    ) -> Result<Option<TableId>, String> {
        if words.all().len() == 2 && words.is(1, "none") {
            // Earlier versions may still have dropped tables of this name, which no other rule can reach.
            let schemas = live.iter().copied().chain([schema]).rev();
            let mut named = schemas.filter_map(|it| Some(it.table_named(&words.name(0))?.id));
            if let Some(newest) = named.next() {
                for table in named.filter(|it| schema.table(*it).is_none()).chain([newest]) {
                    self.0.remove(&table);
                }
                return Ok(None);
            }
        }
        let table = |at| {
            let found = schema.table_named(&words.name(at)).filter(|it| !it.shadow);
            let absent =
                || format!("there is no table {} at the end of this migration", words.name(at));
            found.map(|it| it.id).ok_or_else(absent)
        };
        let column = || column_named(schema, &words.name(0), &words.name(2)).map(|it| it.1.id);
        let rule = match words.all().len() {
            2 if words.is(1, "none") => return table(0).map(|_| None),
            2 if words.is(1, "whole") => SyncRule::Whole,
            2 if words.is(1, "read_only") => SyncRule::ReadOnly,
            3 if words.is(1, "by") => SyncRule::ByOwner(column()?),
            5 if words.is(1, "by") && words.is(3, "in") => SyncRule::ByParent(column()?, table(4)?),
            _ => {
                return Err(format!(
                    "write PRAGMA {PRAGMA} = 'TABLE by COLUMN', 'TABLE by COLUMN in PARENT', \
                     'TABLE whole', 'TABLE read_only' or 'TABLE none'"
                ));
            }
        };
        self.0.insert(table(0)?, rule);
        table(0).map(Some)
    }

    /// From the table through its parents to the column that has the owner. It is empty if the table's rows
    /// have no owner. The error says why its rule can't be followed in this schema.
    pub fn way_to_owner<'a>(
        &self,
        schema: &'a Schema,
        first: &'a Table,
    ) -> Result<Vec<OwnerStep<'a>>, String> {
        let (mut way, mut table) = (Vec::new(), first);
        let refuse = |why: String| Err(format!("{} is synced by its owner, but {why}", first.name));
        while way.len() <= MOST_PARENTS {
            let (column, parent) = match self.0.get(&table.id) {
                Some(SyncRule::ByOwner(column)) => (*column, None),
                Some(SyncRule::ByParent(column, parent)) => (*column, Some(*parent)),
                _ if way.is_empty() => return Ok(way),
                _ => return refuse(format!("the rows of its parent {} have none", table.name)),
            };
            let Some(step) = OwnerStep::new(table, column) else {
                return refuse(format!("{} lacks the column that says whose a row is", table.name));
            };
            let name = format!("{}.{}", table.name, step.column.name);
            if step.column.generated.is_some() || step.affinity == Affinity::Real {
                return refuse(format!("{name} is generated, or holds reals"));
            }
            way.push(step);
            let Some(parent) = parent else { return Ok(way) };
            let Some(parent) = schema.table(parent) else {
                return refuse(format!("the table that {name} refers to is missing"));
            };
            let key = match parent.primary_key[..] {
                [key] => OwnerStep::new(parent, key),
                _ => None,
            };
            // Across types, SQLite takes '7' and '07' for the same 7, so a row could have two parents.
            if key.is_none_or(|key| key.affinity != step.affinity) {
                let parent = &parent.name;
                return refuse(format!(
                    "{parent} needs a primary key of one column, of the type of {name}"
                ));
            }
            table = parent;
        }
        refuse(format!("its parents form a circle, or are more than {MOST_PARENTS}"))
    }
}

impl<'a> OwnerStep<'a> {
    pub fn new(table: &'a Table, column: ColumnId) -> Option<Self> {
        let column = table.columns.iter().find(|it| it.id == column)?;
        let is_strict = TableDefinition::new(&Tokens::new(&table.sql)).strict;
        Some(Self { table, column, affinity: Affinity::of(&column.declared_type, is_strict) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{App, Migration, publish};
    use tidewater_model::Version;

    const FIRST: &str = "CREATE TABLE jobs(id TEXT PRIMARY KEY, tech TEXT, rate REAL, g AS (tech));
        CREATE TABLE visits(id TEXT PRIMARY KEY, job TEXT, n INT);
        PRAGMA sync = 'visits by job in jobs'; PRAGMA sync = 'jobs by tech';";

    /// The columns that lead from the last table to its owner.
    fn way_after(second: &str) -> Result<Vec<String>, String> {
        way_under(second, ClusterVersion(4), false)
    }

    fn way_under(
        second: &str,
        cluster_version: ClusterVersion,
        retires: bool,
    ) -> Result<Vec<String>, String> {
        let mut app = App::default();
        for sql in [FIRST, second] {
            let (sql, retire_before) = (sql.into(), retires.then(|| app.newest().next()));
            let migration = Migration { sql, retire_before, cluster_version, ..Default::default() };
            app.push(publish(&app, &migration).map_err(|it| it.to_string())?.into());
        }
        let version = app.version(app.newest()).unwrap();
        let (rules, schema) = (sync_rules(&version).unwrap(), &version.schema);
        let way = rules.way_to_owner(schema, schema.table_named("visits").unwrap())?;
        Ok(way.iter().map(|it| format!("{}.{}", it.table.name, it.column.name)).collect())
    }

    #[test]
    fn rules_follow_renames_until_they_are_replaced() {
        let renames = "ALTER TABLE jobs RENAME TO tasks; ALTER TABLE tasks RENAME tech TO who";
        assert_eq!(way_after(renames).unwrap(), ["visits.job", "tasks.who"]);
        assert_eq!(way_under(renames, RESTATED_SINCE, false), way_after(renames));
        assert_eq!(way_after("PRAGMA sync = 'visits by n'").unwrap(), ["visits.n"]);
        assert_eq!(way_after("DROP TABLE jobs; PRAGMA sync = 'visits none'").unwrap(), [""; 0]);
    }

    #[test]
    fn a_release_that_could_change_a_rules_meaning_must_state_it_again() {
        // Some of these would strand a live version's writes.
        let way_after = |second: &str| way_under(second, RESTATED_SINCE, true);
        let rebuild = |columns: &str, values: &str| {
            format!(
                "CREATE TABLE new(id TEXT PRIMARY KEY, rate REAL, {columns});
                 INSERT INTO new SELECT id, rate, {values} FROM jobs;
                 DROP TABLE jobs; ALTER TABLE new RENAME TO jobs;"
            )
        };
        let rekey = "CREATE TABLE new(id TEXT, tech TEXT PRIMARY KEY, rate REAL);
            INSERT INTO new SELECT id, tech, rate FROM jobs;
            DROP TABLE jobs; ALTER TABLE new RENAME TO jobs;";
        let archive = "ALTER TABLE jobs RENAME TO old; CREATE TABLE jobs(id TEXT PRIMARY KEY);";
        for (second, rules, way) in [
            (
                &*rebuild("tech TEXT, maker TEXT", "coalesce(tech, ''), tech"),
                "jobs by tech",
                "jobs.tech",
            ),
            (&rebuild("maker TEXT, who TEXT", "tech, tech"), "jobs by who", "jobs.who"),
            (
                "ALTER TABLE jobs RENAME tech TO maker; ALTER TABLE jobs ADD tech TEXT;",
                "jobs by tech",
                "jobs.tech",
            ),
            (rekey, "visits by job in jobs", "jobs.tech"),
            (archive, "old by tech, visits by job in old", "old.tech"),
        ] {
            let refusal = way_after(second).unwrap_err();
            assert!(refusal.contains("state its rule again"), "{second}: {refusal}");
            let rules =
                String::from_iter(rules.split(", ").map(|it| format!("PRAGMA sync = '{it}';")));
            assert_eq!(way_after(&format!("{second} {rules}")).unwrap(), ["visits.job", way]);
        }
        assert_eq!(way_after(&rebuild("who TEXT", "tech")).unwrap(), ["visits.job", "jobs.who"]);
    }

    #[test]
    fn a_rule_that_was_moved_unasked_holds_only_once_it_is_stated_again() {
        let rebuild = "CREATE TABLE new(id TEXT PRIMARY KEY, rate REAL, tech TEXT, maker TEXT);
            INSERT INTO new SELECT id, rate, coalesce(tech, ''), tech FROM jobs;
            DROP TABLE jobs; ALTER TABLE new RENAME TO jobs;";
        let holds = |later: &[&str]| {
            let mut app = App::default();
            for sql in [FIRST].iter().chain(later) {
                let (sql, retire_before) = ((*sql).into(), Some(app.newest().next()));
                let cluster_version = ClusterVersion(4);
                let migration =
                    Migration { sql, retire_before, cluster_version, ..Default::default() };
                app.push(publish(&app, &migration).unwrap().into());
            }
            let rules = sync_rules(&app.version(app.newest()).unwrap()).unwrap();
            rules.check_none_has_moved(&app, app.newest()).is_ok()
        };
        assert!(!holds(&[rebuild]));
        assert!(!holds(&[rebuild, "PRAGMA sync = 'visits by job in jobs'"]));
        assert!(holds(&[rebuild, "ALTER TABLE jobs RENAME TO t; PRAGMA sync = 't by tech'", ""]));
        assert!(holds(&[&format!("{rebuild} PRAGMA sync = 'jobs by maker'")]));
        assert!(holds(&["ALTER TABLE jobs RENAME tech TO maker; ALTER TABLE jobs ADD tech TEXT"]));
    }

    #[test]
    fn a_dropped_table_has_the_rule_that_its_release_states() {
        let rules_after = |second: &str, retire_before| {
            let mut app = App::default();
            let first = "CREATE TABLE t(id TEXT PRIMARY KEY, who); PRAGMA sync = 't whole'";
            for (sql, retire_before) in [(first, None), (second, retire_before)] {
                let (sql, cluster_version) = (sql.into(), RESTATED_SINCE);
                let migration =
                    Migration { sql, retire_before, cluster_version, ..Default::default() };
                app.push(publish(&app, &migration).map_err(|it| it.to_string())?.into());
            }
            let id = app.version(Version(1)).unwrap().schema.tables[0].id;
            Ok::<_, String>(
                sync_rules(&app.version(Version(2)).unwrap()).unwrap().0.get(&id).copied(),
            )
        };
        let remake = "DROP TABLE t; CREATE TABLE t(id TEXT PRIMARY KEY, tech);";
        assert!(rules_after("DROP TABLE t", None).unwrap_err().contains("'t none'"));
        assert!(rules_after(remake, None).unwrap_err().contains("'t none'"));
        assert!(rules_after("DROP TABLE t", Some(Version(2))).is_ok());
        assert_eq!(rules_after("DROP TABLE t; PRAGMA sync = 't none'", None), Ok(None));
        let amended = format!("DROP TABLE t;\n{AS_BEFORE}\n");
        assert_eq!(rules_after(&amended, None), Ok(Some(SyncRule::Whole)));
        assert!(crate::same_text("DROP TABLE t", &amended));
        assert!(!crate::same_text("DROP TABLE t", "DROP TABLE t; PRAGMA sync = 't none';"));
        let narrowed = rules_after("DROP TABLE t; PRAGMA sync = 't by who'", None);
        assert!(matches!(narrowed, Ok(Some(SyncRule::ByOwner(_)))));
        assert_eq!(rules_after(&format!("{remake} PRAGMA sync = 't by tech'"), None), Ok(None));
    }

    #[test]
    fn the_rule_of_a_new_table_never_opens_the_dropped_one_of_its_name() {
        let table = "CREATE TABLE t(id TEXT PRIMARY KEY, a, b);";
        for (was, is, stays) in [
            ("none", "read_only", false),
            ("by a", "whole", false),
            ("by a", "by b", false),
            ("read_only", "whole", false),
            ("by a", "by a", true),
            ("whole", "by a", true),
        ] {
            let mut app = App::default();
            for (drop, rule) in [("", was), ("DROP TABLE t;", is)] {
                let sql = format!("{drop} {table} PRAGMA sync = 't {rule}'");
                let cluster_version = RESTATED_SINCE;
                let migration = Migration { sql, cluster_version, ..Default::default() };
                app.push(publish(&app, &migration).unwrap().into());
            }
            let old = app.version(Version(1)).unwrap().schema.tables[0].id;
            let rules = sync_rules(&app.version(Version(2)).unwrap()).unwrap();
            assert_eq!(rules.0.contains_key(&old), stays, "from {was} to {is}");
        }
    }

    #[test]
    fn a_release_after_which_a_rule_cannot_be_followed_is_refused() {
        for (second, words) in [
            ("PRAGMA sync = 'jobs'", "line 1: write PRAGMA sync"),
            ("PRAGMA sync = 'absent whole'", "there is no table absent"),
            ("PRAGMA sync = 'jobs by nobody'", "there is no column jobs.nobody"),
            ("PRAGMA sync = 'jobs by rate'", "holds reals"),
            ("PRAGMA sync = 'jobs by g'", "is generated"),
            ("PRAGMA sync = 'jobs whole'", "the rows of its parent jobs have none"),
            ("PRAGMA sync = 'jobs by tech in visits'", "form a circle"),
            ("PRAGMA sync = 'visits by n in jobs'", "of the type of visits.n"),
            ("ALTER TABLE visits DROP job", "visits lacks the column"),
            ("DROP TABLE jobs", "visits.job refers to is missing"),
        ] {
            let refusal = way_after(second).unwrap_err();
            assert!(refusal.contains(words), "{second}: {refusal}");
        }
    }
}
