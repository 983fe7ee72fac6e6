//! A stand-in for a home, and a twin that runs the same SQL on stock SQLite.

use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_engine::*;
use tidewater_model::changes::{Key, Op};
use tidewater_model::schema::{Generated, Schema, Table};
use tidewater_model::sql::*;
use tidewater_model::{ColumnId, TableId, Timestamp, Value, ValueRef};
use tidewater_schema::sequence_table;
use tidewater_schema::sql::quote;
use tidewater_stock::Stock;

pub type Answer = Result<Vec<Vec<Value>>, SqlError>;

/// One database and one session on it. Its pages come from deltas alone.
pub struct Home {
    pub engine: Engine,
    pub pages: MemoryPages,
    pub app: Option<App>,
    pub session: Session,
    pub transaction: Option<Transaction>,
    pub writes: Writes,
    pub access: Access,
    pub now: Timestamp,
    pub log: Vec<Commit>,
}

impl Home {
    pub fn new(engine: &Engine, app: Option<App>) -> Self {
        let mut pages = MemoryPages::default();
        let commit = engine.create(Context::new(&mut pages, app.as_ref())).unwrap();
        pages.apply(&commit.delta);
        let (session, transaction, access, now) = Default::default();
        let (engine, writes, log) = (engine.clone(), Writes::Allowed, vec![commit]);
        Self { engine, pages, app, session, transaction, writes, access, now, log }
    }

    pub fn with(script: &str) -> Self {
        let mut home = Self::new(&Engine::new(), None);
        home.send(vec![Command::Sequence(script.into())]).remove(0).unwrap();
        home
    }

    pub fn context(&mut self, budget: Budget) -> Context<'_> {
        let (writes, now, seed) = (self.writes.clone(), self.now, self.log.len() as u128);
        Context { budget, writes, now, seed, ..Context::new(&mut self.pages, self.app.as_ref()) }
    }

    pub fn attempt(&mut self, request: &SqlRequest, budget: Budget) -> Outcome {
        self.engine.clone().run(request, self.context(budget))
    }

    /// Runs a request as an edge does: inline first, and upgrading when asked to.
    pub fn request(
        &mut self,
        request: SqlRequest,
    ) -> tidewater_model::Result<Vec<Result<Output, SqlError>>> {
        let request = SqlRequest { session: std::mem::take(&mut self.session), ..request };
        let (engine, mut budget) = (self.engine.clone(), Budget::Inline);
        let done = loop {
            if let Some(mut transaction) = self.transaction.take() {
                if let Some(trail) = transaction.take_trail() {
                    match engine.resume_inline(transaction, trail, &request, self.context(budget)) {
                        Ok(done) => break done?,
                        Err(trail) => transaction = engine.retrace(trail, &mut self.pages)?,
                    }
                }
                break engine.resume(transaction, &request, self.context(budget))?;
            }
            match self.attempt(&request, budget) {
                Outcome::Done(done) => break done,
                Outcome::OverBudget if budget == Budget::Inline => budget = Budget::Full,
                Outcome::NeedsUpgrade(to) => self.upgrade(to),
                Outcome::NeedsExamination => self.examine(),
                Outcome::Refused(error) => return Err(error),
                _ => panic!("the request could not run"),
            }
        };
        self.apply(done.commit);
        done.rewrite.into_iter().for_each(|rewrite| self.apply_rewrite(*rewrite));
        (self.session, self.transaction) = (done.session, done.transaction);
        Ok(done.results)
    }

    fn examine(&mut self) {
        let allowance = Allowance { is_home: true, examines: true, ..Allowance::default() };
        let (engine, to) = (self.engine.clone(), Default::default());
        match engine.upgrade_within(self.context(Budget::Full), to, &allowance) {
            Upgraded::Done { commit: commit @ Some(_), failure: None } => self.apply(commit),
            _ => panic!("the examination failed"),
        }
    }

    fn upgrade(&mut self, to: tidewater_model::Version) {
        let engine = self.engine.clone();
        let in_files = self.log.len() % 3 == 1;
        let upgraded = match self.checked_shortcut(to) {
            commit @ Some(_) if !in_files => Upgraded::Done { commit, failure: None },
            _ => engine.upgrade(self.context(Budget::Full), to),
        };
        match upgraded {
            // So every test of upgrades also tests the large kind.
            Upgraded::Done { commit: Some(commit), failure: None } if in_files => {
                self.upgrade_in_files(to, &commit);
            }
            Upgraded::Done { commit, failure: None } => self.apply(commit),
            _ => panic!("the upgrade failed"),
        }
    }

    pub fn apply(&mut self, commit: Option<Commit>) {
        commit.iter().for_each(|commit| self.pages.apply(&commit.delta));
        self.log.extend(commit);
    }

    pub fn send(&mut self, commands: Vec<Command>) -> Vec<Result<Output, SqlError>> {
        self.request(SqlRequest { commands, access: self.access, ..SqlRequest::default() }).unwrap()
    }

    pub fn sql(&mut self, sql: &str) -> Answer {
        answer(self.send(vec![execute(sql)]).remove(0))
    }

    pub fn value(&mut self, sql: &str) -> Value {
        self.sql(sql).unwrap().remove(0).remove(0)
    }

    pub fn code(&mut self, sql: &str) -> String {
        self.sql(sql).expect_err(sql).code
    }
}

pub fn execute(sql: &str) -> Command {
    Command::Execute(Statement::new(sql, Vec::new()))
}

pub fn single(sql: &str) -> SqlRequest {
    SqlRequest::single(Statement::new(sql, Vec::new()))
}

pub fn answer(result: Result<Output, SqlError>) -> Answer {
    match result? {
        Output::Execute(rows) => Ok(rows.to_vecs()),
        other => panic!("{other:?} holds no rows"),
    }
}

/// The rows that a log's changes add up to, as the lake would hold them.
#[derive(Default)]
struct Replay {
    records: usize,
    schema: Arc<Schema>,
    tables: BTreeMap<TableId, BTreeMap<Vec<Vec<u8>>, Fields>>,
}

type Fields = BTreeMap<ColumnId, Value>;

impl Replay {
    fn apply(&mut self, commit: &Commit) {
        self.records += 1;
        self.schema = commit.own_schema.clone().unwrap_or(self.schema.clone());
        for change in commit.changes.iter() {
            assert!(change.table == TableId::SEQUENCE || self.schema.table(change.table).is_some());
            let key = match change.key {
                Key::Rowid(rowid) => vec![encoded(ValueRef::Integer(rowid))],
                Key::Primary(bytes) => ValueRef::decode_all(bytes).map(encoded).collect(),
            };
            let rows = self.tables.entry(change.table).or_default();
            let fields = change.row.fields().map(|(column, value)| (column, value.to_value()));
            let existed = match change.op {
                Op::Delete => rows.remove(&key).is_some(),
                _ => rows.insert(key, fields.collect()).is_some(),
            };
            assert_eq!(existed, change.op != Op::Insert, "{change:?}");
        }
    }

    /// Each row as its key and its stored values.
    fn rows(&self, table: &Table) -> Vec<Vec<u8>> {
        let rows = self.tables.get(&table.id).into_iter().flatten().map(|(key, fields)| {
            let values = stored(table).map(|c| fields.get(&c.id).unwrap_or(&c.added_default));
            key.iter()
                .cloned()
                .chain(values.map(|value| encoded(value.as_ref())))
                .flatten()
                .collect()
        });
        sorted(rows.collect())
    }
}

pub fn stored(table: &Table) -> impl Iterator<Item = &tidewater_model::schema::Column> {
    table.columns.iter().filter(|column| column.generated != Some(Generated::Virtual))
}

fn encoded(value: ValueRef<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    value.encode(&mut bytes);
    bytes
}

fn sorted<T: Ord>(mut items: Vec<T>) -> Vec<T> {
    items.sort();
    items
}

/// Panics as soon as the engine and stock SQLite differ.
pub struct Twin {
    pub home: Home,
    stock: Stock,
    /// An error has ended the transaction. SQLite would go on without one, but the engine must not.
    has_failed: bool,
    replay: Replay,
}

impl Twin {
    pub fn new(engine: &Engine) -> Self {
        Self {
            home: Home::new(engine, None),
            stock: Stock::new(""),
            has_failed: false,
            replay: Replay::default(),
        }
    }

    /// Sends the statements as one request.
    pub fn run(&mut self, statements: &[impl AsRef<str>]) {
        let results = self.home.send(statements.iter().map(|sql| execute(sql.as_ref())).collect());
        for (sql, result) in statements.iter().map(AsRef::as_ref).zip(results) {
            let ends = ["COMMIT", "END", "ROLLBACK"].contains(&sql.trim_end_matches(';'));
            if self.has_failed {
                let expected = if ends && sql.starts_with('R') { None } else { Some("CONFLICT") };
                assert_eq!(result.err().map(|error| error.code).as_deref(), expected, "{sql}");
                self.has_failed = !ends;
                continue;
            }
            let was_open = !self.stock.is_autocommit();
            // SQLite's own would renumber rows. In a transaction it fails, and so must ours.
            let is_skipped = sql == "VACUUM;" && self.stock.is_autocommit();
            let expected = self.stock.run(if is_skipped { "SELECT 1 WHERE 0" } else { sql });
            assert_eq!(answer(result).map_err(|error| error.message), expected, "{sql}");
            self.has_failed = was_open && self.stock.is_autocommit() && expected.is_err() && !ends;
        }
        assert_eq!(self.home.transaction.is_none(), self.stock.is_autocommit() && !self.has_failed);
    }

    /// Both stop at the first statement that fails. Returns whether none did.
    pub fn run_script(&mut self, script: &str) -> bool {
        let result = self.home.send(vec![Command::Sequence(script.into())]).remove(0);
        let expected = self.stock.run(script);
        assert_eq!(result.is_ok(), expected.is_ok(), "{script:?}: {result:?}, {expected:?}");
        result.is_ok()
    }

    /// For what stock SQLite spells differently.
    pub fn run_as(&mut self, sql: &str, stock_script: &str) {
        self.home.sql(sql).unwrap();
        self.stock.run(stock_script).unwrap();
    }

    /// Compares the committed rows with the log's, and outside a transaction with SQLite's too.
    pub fn check(&mut self) {
        self.home.log[self.replay.records..].iter().for_each(|commit| self.replay.apply(commit));
        let mut reader = Home::new(&self.home.engine, None);
        reader.pages = self.home.pages.clone();
        assert_eq!(reader.value("PRAGMA integrity_check"), "ok".into());
        let names = "SELECT name FROM sqlite_schema WHERE rootpage AND type = 'table'";
        let names = reader.sql(names).unwrap().concat();
        let mut tables = self.replay.schema.tables.clone();
        tables.extend(names.contains(&"sqlite_sequence".into()).then(sequence_table));
        assert_eq!(tables.len(), names.len(), "{names:?}");

        for table in &tables {
            let key = table.primary_key.iter().map(|id| table.columns.iter().find(|c| c.id == *id));
            let mut columns: Vec<_> = match table.without_rowid {
                true => key.map(|column| quote(&column.unwrap().name)).collect(),
                false => vec!["_rowid_".into()],
            };
            columns.extend(stored(table).map(|column| quote(&column.name)));
            let select = format!("SELECT {} FROM {}", columns.join(", "), quote(&table.name));
            let bytes = |rows: Vec<Vec<Value>>| {
                let row = |row: Vec<Value>| row.iter().flat_map(|v| encoded(v.as_ref())).collect();
                sorted::<Vec<u8>>(rows.into_iter().map(row).collect())
            };
            let at_home = bytes(reader.sql(&select).unwrap());
            assert_eq!(self.replay.rows(table), at_home, "the changes of {}", table.name);
            // A full-text index holds the same terms, but maybe in other segments.
            if self.stock.is_autocommit() && !table.shadow {
                assert_eq!(at_home, bytes(self.stock.run(&select).unwrap()), "{}", table.name);
            }
        }
    }
}
