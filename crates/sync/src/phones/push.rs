//! Applies each of a push's transactions once, or records that it is rejected.
//!
//! The marks are read first, and each transaction moves its writer's from the value that was read. So
//! of two requests with the same transaction only one can decide it, and the other reads the outcome.

use super::marks::{Marks, Reason, Rejection, Seq, Writer};
use super::ops::{Operation, Spelled, Speller, Verb};
use super::owner::Ruling;
use super::permits::not_owned;
use super::{Caller, Phones, check_count};
use serde::Deserialize;
use serde_json::json;
use tidewater_model::schema::{CREATE_SYNC_WRITERS, SYNC_WRITERS};
use tidewater_model::sql::{
    Command, Condition, Output, Session, SqlError, SqlRequest, Statement, Step,
};
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{Code, Error, Result, Version};
use tidewater_schema::LaterReleases;

/// A node of an earlier one would roll marks back in a restore.
const MARKS_SINCE: ClusterVersion = ClusterVersion(4);
const MOST_TRANSACTIONS: usize = 1000;
const MOST_OPERATIONS: usize = 100_000;
/// How often a push starts over because another request has got in between.
const TRIES: usize = 8;

#[derive(Deserialize)]
pub struct Push {
    database: String,
    transactions: Vec<Transaction>,
}

#[derive(Deserialize)]
struct Transaction {
    writer: Writer,
    seq: Seq,
    version: Version,
    ops: Vec<Operation>,
}

/// How far a push has got. It may take several requests to the home.
#[derive(Default)]
struct Progress {
    /// How many of its first transactions are known to be applied.
    applied: usize,
    has_committed: bool,
}

/// How a request to the home ended.
enum Ran {
    Whole,
    /// What it was based on is out of date. Some of its transactions may have committed.
    Overtaken,
    /// It stopped at the transaction in this place.
    Failed(usize, Rejection),
    /// It failed as a whole, for a reason that lies in one of its transactions.
    Refused(Rejection),
}

impl Phones {
    pub(super) async fn apply(&self, caller: &Caller, push: Push) -> Result<String> {
        let all = &push.transactions[..];
        check_count("transactions", all.len(), MOST_TRANSACTIONS)?;
        check_count("operations", all.iter().map(|it| it.ops.len()).sum(), MOST_OPERATIONS)?;
        self.check_identity(caller.db, &push.database)?;
        if self.0.router.net().own_version().bound_to.is_none_or(|it| it < MARKS_SINCE) {
            return Err(Code::Conflict.error(
                "this cluster takes pushes only once its update is complete: finalize first, with \
                 `tidewater cluster finalize`. The file keeps its writes until then",
            ));
        }
        let mut progress = Progress::default();
        let rejected = match self.decide(caller, all, &mut progress).await {
            // The client sends the rest again, and hears of the error then.
            Err(_) if progress.applied > 0 => None,
            Err(error) if progress.has_committed => {
                let message = format!("the push stopped part of the way, so push again: {error}");
                return Err(Code::OutcomeUnknown.error(message));
            }
            outcome => outcome?,
        };
        Ok(json!({"applied": progress.applied, "rejected": rejected}).to_string())
    }

    /// Goes on up to the first transaction that is rejected, and gives the reason.
    async fn decide(
        &self,
        caller: &Caller,
        all: &[Transaction],
        progress: &mut Progress,
    ) -> Result<Option<Rejection>> {
        let Progress { applied, has_committed } = progress;
        let writers = Vec::from_iter(all.iter().map(|it| it.writer.clone()));
        let lowest = all.iter().map(|it| it.seq).min();
        let read_marks = async || Marks::read(caller, &writers, lowest).await;
        let (mut marks, mut at_once, mut tries) = (read_marks().await?, all.len(), 0);
        while let Some(next) = all.get(*applied) {
            match marks.outcome(&next.writer, next.seq) {
                Some(Ok(())) => *applied += 1,
                Some(Err(why)) => return Ok(Some(why)),
                None if tries == TRIES => {
                    return Err(Code::Unavailable.error(
                        "other requests keep changing this writer's mark or its tables: push again",
                    ));
                }
                None => {
                    let rest = &all[*applied..all.len().min(*applied + at_once)];
                    let mut moved = marks.clone();
                    let (place, why) =
                        match self.run(caller, rest, &mut moved, has_committed).await? {
                            Ran::Whole => {
                                marks = moved;
                                continue;
                            }
                            Ran::Overtaken => {
                                (marks, tries) = (read_marks().await?, tries + 1);
                                continue;
                            }
                            Ran::Refused(_) if rest.len() > 1 => {
                                at_once = rest.len() / 2;
                                continue;
                            }
                            Ran::Refused(why) => (0, why),
                            Ran::Failed(place, why) => (place, why),
                        };
                    reject(caller, &rest[place], &why, read_marks().await?, has_committed).await?;
                    (marks, tries) = (read_marks().await?, tries + 1);
                }
            }
        }
        Ok(None)
    }

    /// Runs the first transaction, and those after it that are undecided and of the same version.
    async fn run(
        &self,
        caller: &Caller,
        all: &[Transaction],
        marks: &mut Marks,
        has_committed: &mut bool,
    ) -> Result<Ran> {
        let mut speller = self.speller(caller, all[0].version).await?;
        let ops = all.iter().take_while(|it| it.version == all[0].version).flat_map(|it| &it.ops);
        speller.with_hidden_children =
            speller.find_hidden_children(caller, Vec::from_iter(ops)).await?;
        let mut batch = Batch::default();
        for (place, it) in all.iter().enumerate() {
            if it.version != all[0].version || marks.outcome(&it.writer, it.seq).is_some() {
                break;
            }
            let statements = match speller.spell_all(&it.ops)? {
                Err(why) if place == 0 => return Ok(Ran::Failed(0, why)),
                Err(_) => break,
                Ok(statements) => statements,
            };
            batch.begin(marks.record(&it.writer, it.seq, None));
            for table in speller.own_tables() {
                let args = vec![table.name.as_str().into(), table.sql.as_str().into()];
                let is_as_known = "EXISTS (SELECT 1 FROM sqlite_schema WHERE name = ? AND sql = ?)";
                batch.add(Statement::new(requiring(is_as_known), args), Role::Guard);
            }
            let permits = statements.iter().flat_map(|it| &it.permits);
            let probes =
                permits.map(|it| it.or_at_start.clone().map(|it| batch.probe(required(it))));
            let mut probes = Vec::from_iter(probes).into_iter();
            for (op, Spelled { permits, is_new, watch, statement }) in
                statements.into_iter().enumerate()
            {
                for (permit, probe) in permits.into_iter().zip(&mut probes) {
                    batch.add_unless(probe, required(permit.condition), Role::Permit(place, op));
                }
                let Some(statement) = statement else { continue };
                if let Some(is_new) = is_new {
                    batch.add(required(is_new), Role::Outdated(place, op));
                }
                if let Some(watch) = &watch {
                    batch.add(watch.start.clone(), Role::Watch);
                }
                batch.add(statement, Role::Write(place, Some(op)));
                for condition in watch.into_iter().flat_map(|it| it.conditions) {
                    batch.add(required(condition), Role::Clash(place, op));
                }
                match it.ops[op].op {
                    // Only a release that has just changed the table's key lets it meet more rows.
                    Verb::Delete => batch.add(bare(&requiring("changes() <= 1")), Role::Guard),
                    verb => batch.add(changed_one_row(), Role::Count(place, op, verb)),
                }
            }
            batch.add(bare("COMMIT"), Role::Write(place, None));
        }
        batch.run(caller, speller.spoken.map(|it| it.version), has_committed).await
    }

    async fn speller(&self, caller: &Caller, version: Version) -> Result<Speller> {
        let follow = |version| self.0.live.follow(caller.wanted(version));
        let (mut follower, is_served) = match follow(Some(version).filter(|it| it.0 > 0)).await {
            Err(error) if error.code == Code::VersionRetired => (follow(None).await?, false),
            follower => (follower?, true),
        };
        let (standing, own) = (follower.standing(), follower.own_schema().await?);
        let app = self.app(caller, &standing).await?;
        let later = (!is_served).then(|| LaterReleases::after(&app, version));
        let spoken =
            if is_served { version } else { app.first_standing(version.max(app.oldest_live())) };
        let stored = [standing.version, standing.newest.0];
        let ruling = app.version(spoken.max(standing.version)).filter(|_| caller.user.is_some());
        if let Some(ruling) = &ruling {
            self.check_rules(&app, ruling.version)?;
        }
        let rules = ruling.map(|it| Ruling::of(&app, spoken, it)).transpose()?;
        let (spoken, user) = (app.version(spoken), caller.user.clone().map(|it| (it, rules)));
        let retired = app.version(version).filter(|_| !is_served);
        let (with_hidden_children, met) = Default::default();
        Ok(Speller { app, spoken, stored, own, later, retired, user, with_hidden_children, met })
    }
}

/// Records the rejection, unless another request has decided the transaction.
async fn reject(
    caller: &Caller,
    it: &Transaction,
    why: &Rejection,
    mut marks: Marks,
    has_committed: &mut bool,
) -> Result<()> {
    if marks.outcome(&it.writer, it.seq).is_some() {
        return Ok(());
    }
    let mut batch = Batch::default();
    batch.begin(marks.record(&it.writer, it.seq, Some(why)));
    batch.add(bare("COMMIT"), Role::Frame);
    match batch.run(caller, None, has_committed).await? {
        Ran::Refused(why) => Err(Code::TooLarge.error(why.message)),
        _ => Ok(()),
    }
}

/// What the failure of a step means.
#[derive(Clone, Copy)]
enum Role {
    /// Nothing: the next steps deal with it.
    Probe,
    /// The request has failed, through no fault of a transaction.
    Frame,
    Guard,
    /// The transaction in this place has failed, at this operation or else at its commit.
    Write(usize, Option<usize>),
    /// That operation changed no row.
    Count(usize, usize, Verb),
    /// That operation would write a row that is not the user's.
    Permit(usize, usize),
    /// That operation has displaced a row that it may not, or a constraint has skipped it.
    Clash(usize, usize),
    /// That operation would replace a row which has more to it than its phone knew.
    Outdated(usize, usize),
    /// The home can't tell which rows a write displaces.
    Watch,
}

/// Steps of which none runs after a failure.
#[derive(Default)]
struct Batch {
    steps: Vec<Step>,
    roles: Vec<Role>,
    /// Holds if every step so far that had to succeed has.
    is_sound: Option<Condition>,
}

impl Batch {
    fn add_if(&mut self, condition: Option<Condition>, statement: Statement, role: Role) -> u32 {
        self.steps.push(Step { condition, statement: Statement { want_rows: false, ..statement } });
        self.roles.push(role);
        self.steps.len() as u32 - 1
    }

    fn add(&mut self, statement: Statement, role: Role) {
        self.add_unless(None, statement, role);
    }

    /// The step is skipped, and counts as a success, if that probe has succeeded.
    fn add_unless(&mut self, probe: Option<u32>, statement: Statement, role: Role) {
        let (is_sound, spared) = (self.is_sound.take(), probe.map(Condition::Ok));
        let Some((is_sound, spared)) = is_sound.clone().zip(spared) else {
            return self.is_sound = Some(Condition::Ok(self.add_if(is_sound, statement, role)));
        };
        let is_needed = vec![is_sound.clone(), Condition::Not(spared.clone().into())];
        let step = self.add_if(Some(Condition::And(is_needed)), statement, role);
        self.is_sound =
            Some(Condition::Or(vec![Condition::Ok(step), Condition::And(vec![is_sound, spared])]));
    }

    fn probe(&mut self, statement: Statement) -> u32 {
        self.add_if(self.is_sound.clone(), statement, Role::Probe)
    }

    fn begin(&mut self, marking: Vec<Statement>) {
        self.add(bare("BEGIN IMMEDIATE"), Role::Frame);
        if self.steps.len() == 1 {
            // DDL costs a reload of the schema even where it changes nothing, so this looks first.
            let look = bare(&format!("SELECT 1 FROM {SYNC_WRITERS} LIMIT 0"));
            let looked = self.probe(look);
            self.add_if(Some(Condition::Error(looked)), bare(CREATE_SYNC_WRITERS), Role::Frame);
        }
        // One statement on the phone comes as an operation for each of its rows, in any order.
        self.add(bare("PRAGMA defer_foreign_keys = ON"), Role::Frame);
        for statement in marking {
            self.add(statement, Role::Frame);
            self.add(changed_one_row(), Role::Guard);
        }
    }

    async fn run(
        mut self,
        caller: &Caller,
        version: Option<Version>,
        has_committed: &mut bool,
    ) -> Result<Ran> {
        let first_commit = self.steps.iter().position(|it| it.statement.sql == "COMMIT");
        let commands = vec![Command::Batch(std::mem::take(&mut self.steps))];
        // Closing rolls back the transaction that a failure has left open.
        let request = SqlRequest {
            commands,
            session: Session::of_push(),
            close: true,
            version,
            ..SqlRequest::default()
        };
        let reply = (caller.run)(request).await;
        let results = match reply.and_then(|mut it| Ok(it.results.remove(0)?)) {
            Ok(Output::Batch(results)) => results,
            Ok(_) => unreachable!("a batch is answered with its steps' results"),
            Err(Error { code: Code::TooLarge | Code::SchemaLocked, message }) => {
                return Ok(Ran::Refused(Reason::Invalid.because(message)));
            }
            Err(error) if error.code == Code::VersionRetired => return Ok(Ran::Overtaken),
            Err(error) => return Err(error),
        };
        *has_committed |= first_commit.is_some_and(|at| matches!(results[at], Some(Ok(_))));
        let failures =
            results.into_iter().zip(self.roles).filter(|it| !matches!(it.1, Role::Probe));
        match failures.filter_map(|(result, role)| Some((result?.err()?, role))).next() {
            None => Ok(Ran::Whole),
            Some((error, role)) => judge(error, role),
        }
    }
}

/// Only a failure that would come again rejects a transaction.
fn judge(error: SqlError, role: Role) -> Result<Ran> {
    let is_constraint = error.code.starts_with("SQLITE_CONSTRAINT");
    let is_unmet = error.message.contains(UNMET);
    let lasting = [Code::BadRequest, Code::SchemaLocked, Code::TooLarge, Code::Conflict];
    // SQLite's own failures count as `BAD_REQUEST`.
    let is_lasting = lasting.contains(&Error::from(error.clone()).code);
    let (place, op, why) = match role {
        _ if error.is(Code::VersionRetired) => return Ok(Ran::Overtaken),
        // The limit is on the whole request, of which this transaction may be a small part.
        _ if error.is(Code::TooLarge) => {
            return Ok(Ran::Refused(Reason::Invalid.because(error.message)));
        }
        Role::Guard if is_unmet => return Ok(Ran::Overtaken),
        Role::Count(place, op, Verb::Update) if is_unmet => {
            let why =
                "the row that it updates is no longer at the home, or a trigger ignored the update";
            (place, Some(op), Reason::RowMissing.because(why))
        }
        Role::Count(place, op, _) if is_unmet => (
            place,
            Some(op),
            Reason::Constraint.because("a trigger at the home ignored the insert"),
        ),
        Role::Permit(place, op) if is_unmet => (place, Some(op), not_owned()),
        Role::Clash(place, op) if is_unmet => {
            let why =
                "another row has one of its unique keys, or a constraint or trigger refuses it";
            (place, Some(op), Reason::Constraint.because(why))
        }
        Role::Outdated(place, op) if is_unmet => {
            let why = "its table is no longer as it was when this was written, so to replace the row \
                       could take what others have added: update that row instead";
            (place, Some(op), Reason::SchemaChanged.because(why))
        }
        Role::Watch if error.message.contains("no such function") => {
            return Err(Code::Unavailable.error(
                "the database's home takes this push only once it has been updated: push again later",
            ));
        }
        Role::Write(place, op) if is_constraint => {
            (place, op, Reason::Constraint.because(error.message))
        }
        Role::Write(place, op) if is_lasting => (place, op, Reason::Invalid.because(error.message)),
        _ => return Err(error.into()),
    };
    Ok(Ran::Failed(place, Rejection { op, ..why }))
}

/// How a statement of [`requiring`] fails.
const UNMET: &str = "integer overflow";

/// A query that fails unless the condition holds. Steps can depend only on failures.
fn requiring(condition: &str) -> String {
    format!("SELECT abs(-9223372036854775807 - (NOT ({condition})))")
}

fn required(condition: Statement) -> Statement {
    Statement { sql: requiring(&condition.sql), ..condition }
}

fn changed_one_row() -> Statement {
    bare(&requiring("changes() = 1"))
}

fn bare(sql: &str) -> Statement {
    Statement::new(sql, Vec::new())
}
