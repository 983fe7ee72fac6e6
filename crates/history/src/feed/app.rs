//! `GET /v1/apps/APP/changes?after=SNAPSHOT&until=SNAPSHOT`: every transaction of an app's databases,
//! as server-sent events. `docs/live.md` has their form.
//!
//! An event depends only on its record and its snapshot, so any lake node goes on where another ended.
//! Of an erased database, only the delete is sent.

use super::cursor::Cursor;
use super::releases;
use super::transactions::{Heading, Transactions};
use crate::room::SCAN_BYTES;
use crate::{History, wait};
use axum::body::Body;
use axum::extract::{Extension, Query, State};
use axum::http::{HeaderMap, header::CONTENT_TYPE};
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use serde::Deserialize;
use std::time::{Duration, Instant};
use tidewater_auth::Grant;
use tidewater_control::Segments;
use tidewater_lake::{App, Cut, Window};
use tidewater_live::events::{Event, LAST_EVENT_ID, MEDIA_TYPE};
use tidewater_live::{Outlet, Pace, RowChange};
use tidewater_model::changes::{Change, Op, Row};
use tidewater_model::schema::AppVersion;
use tidewater_model::{Code, Error, Moment, Result, SnapshotId, record};
use tokio::sync::Semaphore;

/// Each has a thread, and the memory of one sort.
static STREAMS: Semaphore = Semaphore::const_new(16);
const PACE: Pace =
    Pace { piece_bytes: 64 << 10, pieces_ahead: 8, patience: Duration::from_secs(60) };
const POLL_TIME: Duration = Duration::from_millis(200);
/// A stream with no changes says this often how far it has got, so that its cursor never expires.
const MARK_TIME: Duration = Duration::from_secs(10);
/// A window of several snapshots grows until it has about this much, and is given up past the second.
const WINDOW_BYTES: (usize, usize) = (64 << 20, 1 << 30);
const FIRST_WINDOW_SNAPSHOTS: u64 = 16;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Options {
    after: Option<String>,
    until: Option<String>,
}

pub(crate) async fn get(
    State(history): State<History>,
    Extension(grant): Extension<Grant>,
    Segments(name): Segments<String>,
    Query(options): Query<Options>,
    headers: HeaderMap,
) -> Result<impl IntoResponse> {
    grant.check_lake(&name)?;
    let last = headers.get(LAST_EVENT_ID).map(|it| String::from_utf8_lossy(it.as_bytes()));
    let after = last.as_deref().filter(|it| !it.is_empty()).or(options.after.as_deref());
    let after = after.map(str::parse).transpose()?;
    let stream = Stream::open(history, name, after, options.until.as_deref()).await?;
    let busy = |_| Code::Unavailable.error("this lake node has its limit of streams: try again");
    let turn = STREAMS.try_acquire().map_err(busy)?;
    let (outlet, mut pieces) = Outlet::new(PACE);
    tokio::task::spawn_blocking(move || (wait(stream.run(outlet, after.is_none())), turn));
    let pieces = stream::poll_fn(move |context| pieces.poll_recv(context));
    Ok(([(CONTENT_TYPE, MEDIA_TYPE)], Body::from_stream(pieces.map(Ok::<_, Error>))))
}

struct Stream {
    history: History,
    app: String,
    cursor: Cursor,
    /// It may be ahead of the cursor, among ids that the lake has skipped.
    read_to: SnapshotId,
    until: SnapshotId,
    window_snapshots: u64,
    marked: Option<Instant>,
}

impl Stream {
    async fn open(
        history: History,
        app: String,
        after: Option<Cursor>,
        until: Option<&str>,
    ) -> Result<Self> {
        let lake = &history.0.lake;
        let now = Moment::Time(lake.now());
        let until = match until.map(|it| if it == "now" { Ok(now) } else { it.parse() }) {
            Some(moment) => lake.view(Some(moment?)).await?.cut.snapshot,
            None => SnapshotId(u64::MAX),
        };
        let newest = lake.view(None).await?.cut;
        // One that was published a moment ago is in the lake once that is complete up to now.
        if lake.app(&app, newest).await?.is_none()
            && lake.app(&app, lake.view(Some(now)).await?.cut).await?.is_none()
        {
            return Err(Code::NotFound.error(format!("there is no app called {app}")));
        }
        let cursor = after.unwrap_or(Cursor::after(newest.snapshot));
        if cursor.record.is_some() && until < cursor.snapshot {
            return Err(Code::BadRequest.error(format!("{cursor} is past snapshot {until}")));
        }
        let (read_to, window_snapshots) = (cursor.last_whole(), FIRST_WINDOW_SNAPSHOTS);
        lake.check_has_changes_after(read_to).await?;
        if cursor.record.is_some() {
            // The snapshot that it has read a part of may be the first that was lost.
            lake.view(Some(Moment::Snapshot(cursor.snapshot))).await?;
        }
        // A consumer that resumes where a release ended its stream gets the error's status.
        if read_to < until.min(lake.view(None).await?.cut.snapshot)
            && let Some(next) = lake.app(&app, Cut::at(read_to.next())).await?
        {
            releases::check(lake, read_to, &next).await?;
        }
        Ok(Self { history, app, cursor, read_to, until, window_snapshots, marked: None })
    }

    async fn run(mut self, mut outlet: Outlet, names_start: bool) {
        match self.send_all(&mut outlet, names_start).await {
            Ok(()) => _ = outlet.flush().await,
            Err(error) => outlet.end_with(&error).await,
        }
    }

    async fn send_all(&mut self, outlet: &mut Outlet, names_start: bool) -> Result<()> {
        if names_start || self.read_to >= self.until {
            self.mark(outlet, self.read_to).await?;
        }
        while self.read_to < self.until {
            let end = outlet.while_waiting(self.newer_snapshot()).await?.min(self.until);
            while self.read_to < end {
                if let Some((app, window)) = outlet.while_waiting(self.next_window(end)).await? {
                    self.send_window(outlet, &app.version, window).await?;
                }
            }
            let is_due = end == self.until || self.marked.is_none_or(|it| it.elapsed() > MARK_TIME);
            if is_due && self.cursor != Cursor::after(end) {
                self.mark(outlet, end).await?;
            }
            self.cursor = Cursor::after(end);
        }
        Ok(())
    }

    async fn newer_snapshot(&self) -> Result<SnapshotId> {
        let lake = &self.history.0.lake;
        loop {
            let newest = lake.view(None).await?.cut.snapshot;
            if newest != self.read_to {
                return lake.check_has_changes_after(self.read_to).await.map(|()| newest);
            }
            tokio::time::sleep(POLL_TIME).await;
        }
    }

    /// `None` for snapshots from before the app's first version.
    async fn next_window(&mut self, end: SnapshotId) -> Result<Option<(App, Transactions)>> {
        loop {
            let (after, snapshots) = (self.read_to, self.window_snapshots);
            let most = SnapshotId(after.0.saturating_add(snapshots));
            let (app, to) = self.one_version_up_to(end.min(most)).await?;
            let Some(app) = app else {
                (self.read_to, self.window_snapshots) = (to, snapshots.saturating_mul(4));
                return Ok(None);
            };
            releases::check(&self.history.0.lake, after, &app).await?;
            match self.gather(app.clone(), to).await {
                // What comes before a change that can't be told is still sent.
                Err(error)
                    if [Code::TooLarge, Code::PastRetention].contains(&error.code)
                        && to > after.next() =>
                {
                    self.window_snapshots = (to.0 - after.0).div_ceil(16);
                }
                gathered => {
                    let window = gathered?;
                    let factor = if to == most && window.bytes < WINDOW_BYTES.0 { 4 } else { 1 };
                    (self.read_to, self.window_snapshots) = (to, snapshots.saturating_mul(factor));
                    return Ok(Some((app, window)));
                }
            }
        }
    }

    /// The app at the next snapshot, and the last snapshot up to `most` at which it has that version.
    async fn one_version_up_to(&self, most: SnapshotId) -> Result<(Option<App>, SnapshotId)> {
        let at = |snapshot| self.history.0.lake.app(&self.app, Cut::at(SnapshotId(snapshot)));
        let version =
            |app: &Option<App>| app.as_ref().map(|it| (it.version.app, it.version.version));
        let (mut low, mut high, mut probe) = (self.read_to.0 + 1, most.0, most.0);
        let mut app = at(low).await?;
        while low < high {
            match at(probe).await? {
                later if version(&later) == version(&app) => (app, low) = (later, probe),
                _ => high = probe - 1,
            }
            probe = low + (high - low).div_ceil(2);
        }
        Ok((app, SnapshotId(low)))
    }

    async fn gather(&self, app: App, to: SnapshotId) -> Result<Transactions> {
        let window = Window { after: self.read_to, to, app: Some(app.version.app), db: None };
        let most_bytes = if to > window.after.next() { WINDOW_BYTES.1 } else { usize::MAX };
        let version = app.version.clone();
        let gather = move |shared: &crate::Shared| {
            let _turn = shared.room.for_scans(&app.version.app_name, SCAN_BYTES);
            Transactions::gather(shared, window, Some(&app), most_bytes)
        };
        let mut found = self.history.on_thread(gather).await?;
        found.old_keys =
            std::mem::take(&mut found.keys).check(&self.history.0.lake, &version, window).await?;
        self.cursor.record.inspect(|(db, lsn)| found.pass_over(self.cursor.snapshot, *db, *lsn));
        Ok(found)
    }

    async fn send_window(
        &mut self,
        outlet: &mut Outlet,
        app: &AppVersion,
        mut window: Transactions,
    ) -> Result<()> {
        loop {
            let next = window.next_record()?;
            let snapshot = self.cursor.snapshot;
            if self.cursor.record.is_some() && next.as_ref().is_none_or(|it| it.snapshot > snapshot)
            {
                self.mark(outlet, snapshot).await?;
            }
            let Some(heading) = next else { return Ok(()) };
            // The window may have been gathered before the erasure.
            if heading.record.event != record::Event::Delete
                && self.history.0.lake.is_erased(heading.record.db).await?
            {
                continue;
            }
            let record = Some((heading.record.db, heading.record.lsn));
            self.cursor = Cursor { snapshot: heading.snapshot, record };
            self.send_transaction(outlet, app, &heading, &mut window).await?;
        }
    }

    async fn send_transaction(
        &self,
        outlet: &mut Outlet,
        app: &AppVersion,
        Heading { name, record, .. }: &Heading,
        window: &mut Transactions,
    ) -> Result<()> {
        self.begin_event(outlet).raw(r#","app_version":"#).json(app.version);
        outlet.raw(r#","db":"#).json(name).raw(r#","db_id":"#).json(record.db).raw(",");
        outlet.raw(if record.event == record::Event::Delete { r#""deleted":true,"# } else { "" });
        let mut event = Event::begin(outlet, record);
        while let Some((place, one)) = window.next_change()? {
            for mut change in one.iter() {
                let Some(table) = app.schema.table(change.table) else { continue };
                let old_keys = window.old_keys.get(&(record.db, table.id));
                if let Some(old) = old_keys.and_then(|it| it.get(&(record.lsn, place))) {
                    let delete = Change { op: Op::Delete, row: Row(old), ..change };
                    event.add(&RowChange::new(table, delete, record.version)).await?;
                    if std::mem::replace(&mut change.op, Op::Insert) == Op::Delete {
                        continue;
                    }
                }
                event.add(&RowChange::new(table, change, record.version)).await?;
            }
        }
        event.end().await
    }

    /// Says that all of a snapshot has been sent.
    async fn mark(&mut self, outlet: &mut Outlet, snapshot: SnapshotId) -> Result<()> {
        (self.cursor, self.marked) = (Cursor::after(snapshot), Some(Instant::now()));
        let end = if snapshot >= self.until { r#","last":true}"# } else { "}" };
        self.begin_event(outlet.raw("event: snapshot\n")).raw(end).end_event().await
    }

    fn begin_event<'a>(&self, outlet: &'a mut Outlet) -> &'a mut Outlet {
        let cursor = self.cursor.to_string();
        outlet.raw("id: ").raw(&cursor).raw("\ndata: ").raw(r#"{"cursor":"#).json(cursor);
        outlet.raw(r#","snapshot":"#).json(self.cursor.snapshot)
    }
}
