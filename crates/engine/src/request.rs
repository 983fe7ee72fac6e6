//! One request from start to end: borrow a connection, run the commands, and collect the commit.

use crate::capture;
use crate::connection::{Connection, Key};
use crate::crashes::Work;
use crate::engine::{Shared, Suspended};
use crate::header::Header;
use crate::host::Host;
use crate::kept::Kept;
use crate::large::{self, Spill};
use crate::meter::Stop;
use crate::pragmas::Settings;
use crate::runner::{Progress, Rules, Runner};
use crate::shape::Shape;
use crate::side::Results;
use crate::{
    App, Commit, Context, Done, Rewrite, Transaction, Writes, ahead, commands, examination,
    only_reads, side,
};
use std::sync::Arc;
use tidewater_model::planted::planted;
use tidewater_model::record::Cause;
use tidewater_model::sql::{Access, SqlRequest, TransactionId};
use tidewater_model::{Code, Error, Version};
use tidewater_schema::Lens;

/// The thread that serves requests parses no schema of an app with more tables than this.
const NARROW_TABLES: usize = 16;

pub fn run(shared: &Shared, request: &SqlRequest, context: Context<'_>) -> Result<Done, Stop> {
    let (app, newest) = (context.app, version_to_reach(&context));
    let mut rules = rules(request, &context);
    let may_examine = !context.failed_upgrade && !matches!(context.writes, Writes::Refused(_));
    Host::serve(context, |host| {
        commands::admit(&host.meter, request)?;
        let (mut first, keeps_reply) = (shared.side.recall(host, request), keeps_reply(request));
        if keeps_reply
            && host.meter.is_inline()
            && !matches!(first, Ok(Some(_)) | Err(Stop::Refused(_)))
        {
            // Nearly every key is new, so its write runs on, to ask for its own pages as well.
            match Kept(host).ask_for_tail() {
                Ok(()) if !host.ahead.has_missed.take() => {}
                Ok(()) | Err(Stop::OverBudget) => {
                    host.meter.make_void_instead(ahead::STEPS);
                    first = Ok(None);
                }
                Err(stop) => return Err(stop),
            }
        }
        if let Some(first) = first? {
            return Ok(first);
        }
        if let Some(id) = request.session.transaction {
            return Err(shared.side.why_ended(host, id)?.into());
        }
        let stored = host.draft.borrow().header.version;
        rules.upgrade = newest.filter(|newest| *newest > stored);
        let lens = lens(host, app, request.version, rules.upgrade)?;
        refuse_writes_if_retired(app, request.version, &mut rules);
        if keeps_reply && !matches!(rules.writes, Writes::Refused(_)) {
            claim_write_lock(&rules)?;
        }
        let mut settings = Settings::from_session(&request.session.pragmas, is_load(request));
        settings.passes_back = settings.loading
            && request.session.pragmas.iter().any(|it| it.0 == crate::PASS_BACK)
            && lens.as_ref().is_some_and(|it| it.passes_back());
        let suspect_since = lens.as_ref().map_or(Version(0), |lens| lens.suspect_since());
        let connection = Work::LoadingSchema(host.db)
            .run(|| borrow_connection(shared, host, request, (app, lens), settings))??;
        let is_due = || {
            let header = &host.draft.borrow().header;
            examination::is_due(header, app, &connection.shape)
                || crate::stale_entries::is_check_due(header, suspect_since, host.cluster_version)
        };
        if may_examine && !settings.loading && is_due() {
            give_back(shared, host, connection);
            return Err(Stop::NeedsExamination);
        }
        serve(shared, host, request, rules, connection, Progress::default())
    })
}

pub fn repeat_or_refuse(
    shared: &Shared,
    request: &SqlRequest,
    context: Context<'_>,
    refusal: &Error,
) -> Result<Done, Stop> {
    Host::serve(context, |host| {
        commands::admit(&host.meter, request)?;
        shared.side.recall(host, request)?.ok_or_else(|| refusal.clone().into())
    })
}

pub fn resume(
    shared: &Shared,
    transaction: Transaction,
    request: &SqlRequest,
    context: Context<'_>,
) -> Result<Done, Stop> {
    let Suspended { connection, capture, uncommitted, mut progress, memory, spill, .. } =
        *transaction.0;
    progress.is_resumed = true;
    let is_left_behind =
        context.failed_upgrade || context.app.is_some_and(|app| app.newest() < app.oldest_live());
    // A version may have been retired, or the app locked, since the transaction began.
    if let (Some(app), Some(lens)) = (context.app, &capture.lens)
        && !(is_left_behind && (request.version.is_none() || progress.has_only_read()))
    {
        app.admit(lens.writer())?;
    }
    let on_snapshot = progress.read_only && context.writes == Writes::Locked;
    let writes = match context.writes {
        _ if on_snapshot => Writes::Refused(Code::ReadOnly.error("this transaction is read-only")),
        // The lock is this transaction's own.
        Writes::Locked => Writes::Allowed,
        other => other,
    };
    let context = Context { writes, ..context };
    let mut rules = Rules { on_snapshot, ..rules(request, &context) };
    refuse_writes_if_retired(context.app, request.version, &mut rules);
    rules.locked &= !planted("skip-lock-check");
    let newest = version_to_reach(&context);
    let resumed = Host::serve(context, |host| {
        rules.later_upgrade = newest.filter(|newest| *newest > host.draft.borrow().header.version);
        host.meter.footprint.resume(memory);
        commands::admit(&host.meter, request)?;
        if let Some(first) = shared.side.recall(host, request)? {
            return Ok(first);
        }
        host.capture.replace(capture);
        host.draft.borrow_mut().uncommitted = uncommitted;
        spill.map_or(Ok(()), |spill| spill.resume(host, &connection.handle))?;
        serve(shared, host, request, rules, connection, progress)
    });
    // An upgrade can't come between two statements of one request, nor can this one run again.
    resumed.map_err(|stop| match stop {
        Stop::NeedsUpgrade(version) => Code::Conflict
            .error(format!(
                "version {version} was published during the transaction, and this request goes on \
                 after its end, so none of it was applied: start again from BEGIN"
            ))
            .into(),
        other => other,
    })
}

/// Leaves `count` connections in the pool for the clients of a version, with these statements prepared.
pub fn open_ahead(
    shared: &Shared,
    context: Context<'_>,
    (client, settings): (Version, Settings),
    texts: &[Box<str>],
    count: usize,
) -> Result<(), Stop> {
    let (app, request) = (context.app, SqlRequest::default());
    let all_rules = Vec::from_iter((0..count).map(|_| rules(&request, &context)));
    Host::serve(context, |host| {
        commands::admit(&host.meter, &request)?;
        let lens = lens(host, app, Some(client), None)?;
        let mut opened = Vec::new();
        for rules in all_rules {
            let mut connection = Work::LoadingSchema(host.db).run(|| {
                borrow_connection(shared, host, &request, (app, lens.clone()), settings)
            })??;
            let (session, progress, has_logged, first_wrote) = Default::default();
            let mut runner = Runner {
                shared,
                planning: None,
                host,
                connection: &mut connection,
                rules,
                session,
                progress,
                has_logged,
                first_wrote,
            };
            texts.iter().for_each(|sql| runner.prepare_ahead(sql));
            opened.push(connection);
        }
        opened.into_iter().for_each(|connection| give_back(shared, host, connection));
        Ok(())
    })
}

/// A read is as good run again. But a `COMMIT` by itself reads like one, if it has earlier requests.
fn keeps_reply(request: &SqlRequest) -> bool {
    request.idempotency_key.is_some()
        && (request.session.transaction.is_some() || !only_reads(request))
}

fn is_load(request: &SqlRequest) -> bool {
    matches!(request.access, Access::Load | Access::Fork | Access::LargeLoad)
}

fn version_to_reach(context: &Context<'_>) -> Option<Version> {
    context.app.map(App::newest).filter(|_| !context.failed_upgrade)
}

fn rules(request: &SqlRequest, context: &Context<'_>) -> Rules {
    let writes = match (&context.writes, request.access) {
        (Writes::Refused(error), _) if error.code == Code::ReadOnly => context.writes.clone(),
        (_, Access::ReadOnly) => Writes::Refused(
            Code::ReadOnly.error("this access is read-only: write with a token that may"),
        ),
        (writes, _) => writes.clone(),
    };
    let locked = request.access != Access::Fork && context.app.is_some_and(App::locked);
    let is_operator = request.token_issued_at.is_none() && request.token_app.is_none();
    let mends = context.failed_upgrade
        && is_operator
        && (request.access, request.version) == (Access::ReadWrite, None);
    let may_have_heirs =
        is_load(request) && context.app.is_some_and(|app| app.may_have_heirs(app.newest()));
    let sees_remnants = request.token_earliest.is_none();
    Rules {
        awaited: context
            .app
            .filter(|_| matches!(writes, Writes::Beneath(_)) && !is_load(request))
            .cloned(),
        writes,
        unsettled: context.unsettled.cloned(),
        sees_remnants,
        on_snapshot: false,
        upgrade: None,
        later_upgrade: None,
        reads_newest: request.version.is_none(),
        locked,
        loads_into: context.app.filter(|_| is_load(request)).cloned(),
        mends,
        // A node of 0.5.0 doesn't say that a request is a push.
        may_mark: request.session.is_of_push() || context.cluster_version.0 < 5,
        may_have_heirs,
    }
}

fn lens(
    host: &Host<'_>,
    app: Option<&App>,
    asked: Option<Version>,
    upgrade: Option<Version>,
) -> Result<Option<Arc<Lens>>, Stop> {
    let Some(app) = app else {
        let message =
            "this database has no app, so it has no schema versions: leave the version out";
        return asked.map_or(Ok(None), |_| Err(Code::NotFound.error(message).into()));
    };
    let stored = host.draft.borrow().header.version;
    let lens = |client| match app.known_lens(stored, client) {
        Some(known) => Ok(Some(known)),
        // That takes milliseconds for a wide schema.
        None if host.meter.is_inline() && client <= stored => Err(Stop::OverBudget),
        None => Ok(Some(app.past_lens(stored, client)?)),
    };
    // A database that can't reach any live version still answers reads at its own.
    if asked == Some(stored) && stored < app.oldest_live() {
        return upgrade.map_or_else(|| lens(stored), |to| Err(Stop::NeedsUpgrade(to)));
    }
    asked.map_or(Ok(()), |asked| app.admit(asked))?;
    match upgrade {
        Some(newest) if asked.is_none_or(|asked| asked > stored) => Err(Stop::NeedsUpgrade(newest)),
        _ => lens(asked.unwrap_or(stored)),
    }
}

fn refuse_writes_if_retired(app: Option<&App>, asked: Option<Version>, rules: &mut Rules) {
    if let Some(Err(retired)) = app.zip(asked).map(|(app, asked)| app.admit(asked)) {
        rules.writes = Writes::Refused(retired);
    }
}

fn claim_write_lock(rules: &Rules) -> Result<(), Stop> {
    match (&rules.writes, rules.upgrade) {
        (Writes::Locked, _) => Err(Stop::MustWait),
        (Writes::Refused(error), _) if error.code == Code::ReadOnly => Ok(()),
        // Any other refusal may have passed by the transaction's next request.
        (_, Some(version)) => Err(Stop::NeedsUpgrade(version)),
        (_, None) => Ok(()),
    }
}

fn borrow_connection(
    shared: &Shared,
    host: &Host<'_>,
    request: &SqlRequest,
    (app, lens): (Option<&App>, Option<Arc<Lens>>),
    settings: Settings,
) -> Result<Box<Connection>, Stop> {
    let Header {
        fingerprint, is_unchecked, has_heirs, has_own_schema, has_checked_entries, ..
    } = host.draft.borrow().header;
    let is_wide = lens.as_ref().is_some_and(|lens| lens.tables().len() > NARROW_TABLES);
    let is_ordinary = has_checked_entries && !is_unchecked && !has_heirs && !settings.loading;
    let left_out = match is_wide && has_own_schema && is_ordinary {
        true => shared.needless_tables(host, request)?,
        false => None,
    };
    let key = Key {
        fingerprint: left_out.as_ref().map_or(fingerprint, |tables| tables.rest),
        lens: lens.as_ref().map(|lens| lens.id()),
        settings,
        guards_parents: has_heirs,
    };
    host.capture.borrow_mut().lens.clone_from(&lens);
    host.capture.borrow_mut().seeks_orphans =
        !settings.loading && !host.draft.borrow().header.has_no_orphans;
    host.capture.borrow_mut().watches_from =
        crate::upgrade::additions::to_watch(&host.draft.borrow().header, host.cluster_version);
    let fits = |connection: &Connection| !is_unchecked || connection.matches_database();
    let pooled = match host.meter.is_inline() {
        true => shared.pool.take_inline(&key).ok_or(None),
        false => shared.pool.take_or_wait_for_turn(&key).map_err(Some),
    };
    let connection = match pooled {
        Ok(connection) if fits(&connection) => connection,
        _ if is_wide && host.meter.is_inline() => return Err(Stop::OverBudget),
        _ if let Some(tables) = &left_out => {
            let rest = tables.read_rest(shared, host)?;
            host.draft.borrow_mut().hides_cookie = true;
            Connection::open_shared(key, &rest, host)?.into()
        }
        _ => {
            let mut connection = Box::new(Connection::open(key, shared.side.own(host)?, host)?);
            if let Some((app, lens)) = app.zip(lens).filter(|_| has_heirs) {
                tidewater_sqlite::guard_parents(&connection.handle, &app.made_again(&lens))?;
            }
            connection.missed_ddl = !fits(&connection);
            connection.tainted = connection.missed_ddl;
            connection
        }
    };
    host.draft.borrow_mut().hides_cookie = left_out.is_some();
    host.capture.borrow_mut().start_from(connection.shape.clone());
    Ok(connection)
}

fn serve(
    shared: &Shared,
    host: &Host<'_>,
    request: &SqlRequest,
    rules: Rules,
    mut connection: Box<Connection>,
    progress: Progress,
) -> Result<Done, Stop> {
    let shape_before = host.capture.borrow().committed_shape().clone();
    if !request.close {
        // A transaction that stays open must draw the same rowids if it is made again from its trail.
        let mut seed = [0; 8];
        host.random_for("rowids").fill(&mut seed);
        tidewater_sqlite::seed_rowids(&connection.handle, u64::from_le_bytes(seed) | 1);
    }
    let session = request.session.clone();
    let mut runner = Runner {
        shared,
        planning: None,
        host,
        connection: &mut connection,
        rules,
        session,
        progress,
        has_logged: false,
        first_wrote: None,
    };
    let results = run_commands(&mut runner, request);
    let Runner { rules, mut session, progress, first_wrote, .. } = runner;

    connection.tainted |= host.capture.borrow().reconfigured;
    let mut rows = None;
    let open = if results.is_ok() && !request.close && !connection.handle.is_autocommit() {
        // Each id is good for one request, so one that is sent twice runs once.
        Some((new_id(host), connection))
    } else if let Some(overflow) = host.overflow.get() {
        // Its connection has no journal, so it is just closed.
        if results.is_ok() {
            connection.handle.is_autocommit().then_some(()).ok_or_else(large::ended)?;
            rows = Some(large::net_changes(overflow, host, &connection.handle)?);
        }
        None
    } else {
        give_back(shared, host, connection);
        None
    };
    let mut results = results?;
    session.transaction = open.as_ref().map(|(id, _)| *id);
    shared.side.mark_commit(host, request, first_wrote != Some(false))?;
    // A `COMMIT` runs even while writes are refused, and may find room by the time that it is logged.
    let may_keep = keeps_reply(request) && !matches!(rules.writes, Writes::Refused(_));
    if may_keep || host.has_committed() {
        shared.side.remember(host, request, &results, &session)?;
    }
    let commit = collect(shared, host, &shape_before, request.access.cause())?;
    let transaction = open.map(|(id, connection)| {
        let uncommitted = std::mem::take(&mut host.draft.borrow_mut().uncommitted);
        let capture = host.capture.take();
        let (memory, trail, spill) = (host.meter.footprint.suspend(), None, Spill::suspend(host));
        let open =
            Suspended { id, connection, capture, uncommitted, progress, memory, trail, spill };
        Transaction(Box::new(open))
    });
    let bytes = commit.as_ref().map_or(0, |it| it.delta.0.len() + it.changes.0.len());
    if let Some(client) = host.meter.client() {
        host.meter.footprint.hand_over(client, &mut results, bytes, host.meter.time_ends())?;
    }
    let (commit, rewrite) = match (commit, rows) {
        (Some(commit), Some(rows)) => (None, Some(Rewrite::new(host, commit, rows).into())),
        (commit, _) => (commit, None),
    };
    Ok(Done { results, session, commit, rewrite, transaction, repeats: None })
}

fn run_commands(runner: &mut Runner, request: &SqlRequest) -> Result<Results, Stop> {
    let results = request.commands.iter().map(|command| commands::run(runner, command));
    let results = results.collect::<Result<_, _>>()?;
    runner.host.meter.stop_if_void()?;
    if !request.close && !runner.is_autocommit() {
        if request.idempotency_key.is_some() {
            let message = "a request with an Idempotency-Key can't leave a transaction open: \
                           commit in the same request, or leave the key out";
            return Err(Code::BadRequest.error(message).into());
        }
        runner.progress.read_only |= request.access == Access::ReadOnly;
        if !runner.progress.read_only {
            claim_write_lock(&runner.rules)?;
        }
    }
    Ok(results)
}

pub fn give_back(shared: &Shared, host: &Host<'_>, mut connection: Box<Connection>) {
    // After a stop, the rollback itself may be cut short. The connection is then just closed.
    if connection.handle.is_autocommit() || connection.handle.execute_batch("ROLLBACK").is_ok() {
        connection.tainted |= host.meter.has_spoilt_connection();
        shared.pool.give_back(connection, host.meter.is_inline());
    }
}

fn new_id(host: &Host<'_>) -> TransactionId {
    let mut bytes = [0; 16];
    host.random_for("transaction").fill(&mut bytes);
    side::in_epoch(u128::from_le_bytes(bytes), host.next.epoch)
}

/// All that the call has committed, given the shape that it found.
pub fn collect(
    shared: &Shared,
    host: &Host<'_>,
    before: &Arc<Shape>,
    cause: Cause,
) -> Result<Option<Commit>, Stop> {
    if !host.has_committed() {
        return Ok(None);
    }
    let mut changes = host.capture.borrow_mut().take_committed();
    let shape = host.capture.borrow().committed_shape().clone();
    let mut own_schema = None;
    if !Arc::ptr_eq(&shape, before) && shape.own != before.own {
        shared.side.set_own(host, &shape.own)?;
        changes = capture::without_dropped(&changes, own_schema.insert(shape.own.schema()));
    }
    let mut draft = host.draft.borrow_mut();
    let (delta, version) = (draft.delta()?, draft.header.version);
    let writer = host.capture.borrow().lens.as_ref().map_or(version, |lens| lens.writer());
    let writer = if planted("forget-the-writer") { version } else { writer };
    let is_empty = changes.0.is_empty() && delta.patches().next().is_none();
    let changes = changes.with_used_keys(host.capture.borrow_mut().used_key.take().as_slice());
    let own_schema = own_schema.filter(|_| !planted("log-no-own-schema"));
    Ok((!is_empty).then_some(Commit { delta, changes, own_schema, version, writer, cause }))
}
