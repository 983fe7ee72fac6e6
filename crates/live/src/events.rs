//! Transactions as server-sent events. `docs/live.md` has their form.

use crate::{Cursor, Follower, Outlet, Pace, RowChange, Transaction};
use bytes::Bytes;
use std::convert::Infallible;
use std::time::Duration;
use tidewater_model::changes::{Key, Op};
use tidewater_model::record::Record;
use tidewater_model::schema::Table;
use tidewater_model::{Error, Result, ValueRef};
use tokio::sync::mpsc;

pub const MEDIA_TYPE: &str = "text/event-stream";
pub const LAST_EVENT_ID: &str = "last-event-id";
/// Has a browser come back sooner than it would by itself.
const RETRY: &str = "retry: 500";
const PACE: Pace =
    Pace { piece_bytes: 8 << 10, pieces_ahead: 1, patience: Duration::from_secs(10) };
const MEMORY_CHECK_TIME: Duration = Duration::from_millis(100);

pub fn of_error(error: &Error) -> String {
    format!("event: error\ndata: {}\n\n", error.to_json())
}

impl Follower {
    /// Fails if the stream would at once.
    pub async fn into_events(mut self) -> Result<mpsc::Receiver<Bytes>> {
        if let Some(first) = self.check().await? {
            self.check_release(&first, self.version).await?;
        }
        let (mut outlet, pieces) = Outlet::new(PACE);
        self.live.0.runtime.clone().spawn(async move {
            let Err(error) = self.send_events(&mut outlet).await;
            outlet.end_with(&error).await;
        });
        Ok(pieces)
    }

    async fn send_events(mut self, outlet: &mut Outlet) -> Result<Infallible> {
        self.send_start(outlet).await?;
        loop {
            let before = self.version;
            let transaction = outlet.while_waiting(self.next()).await?;
            outlet.while_waiting(self.check_release(&transaction, before)).await?;
            let id = self.id_of(transaction.record().lsn);
            Box::pin(send_unless_revoked(outlet, id, &transaction)).await?;
        }
    }

    /// Gives the first cursor, so that a listener who is cut off before the first transaction resumes
    /// from there. Some clients ignore an id that has no data, so a listener who has no cursor yet gets
    /// it in an event. That reads as a transaction with no changes, if the listener ignores its name.
    async fn send_start(&self, outlet: &mut Outlet) -> Result<()> {
        let id = self.id_of(self.cursor()).to_string();
        outlet.raw(RETRY).raw("\nid: ").raw(&id);
        if self.wanted.after.is_none() {
            outlet.raw("\nevent: start\ndata: ").raw(r#"{"cursor":"#).json(id);
            outlet.raw(r#","lsn":"#).json(self.cursor()).raw(r#","changes":[]}"#);
        }
        outlet.end_event().await
    }
}

/// A slow listener must not keep memory that the node wants for requests.
async fn send_unless_revoked(
    outlet: &mut Outlet,
    id: Cursor,
    transaction: &Transaction,
) -> Result<()> {
    let revoked = async {
        loop {
            tokio::time::sleep(MEMORY_CHECK_TIME).await;
            transaction.page.memory.check()?;
        }
    };
    let sent = tokio::select! {
        biased;
        sent = send(outlet, id, transaction) => sent,
        revoked = revoked => revoked,
    };
    sent.inspect_err(|_| outlet.note_cut_short())
}

async fn send(outlet: &mut Outlet, id: Cursor, transaction: &Transaction) -> Result<()> {
    let text = id.to_string();
    outlet.raw("id: ").raw(&text).raw("\ndata: {");
    if id.db.is_some() {
        outlet.raw(r#""cursor":"#).json(text).raw(",");
    }
    let mut event = Event::begin(outlet, transaction.record());
    for change in transaction.told() {
        event.add(&change).await?;
    }
    event.end().await
}

/// One transaction's event, while it is being written.
pub struct Event<'a> {
    outlet: &'a mut Outlet,
    has_changes: bool,
}

impl<'a> Event<'a> {
    /// The caller has opened the object of its `data`.
    pub fn begin(outlet: &'a mut Outlet, record: &Record) -> Self {
        outlet.raw(r#""lsn":"#).json(record.lsn).raw(r#","time":"#).json(record.time.to_string());
        if let Some(from) = record.event.skipped_from() {
            outlet.raw(r#","after":"#).json(from);
        }
        outlet.raw(r#","schema_version":"#).json(record.version);
        outlet.raw(r#","cause":"#).json(record.cause.map(|cause| cause.name()));
        outlet.raw(if record.own_schema.is_some() { r#","ddl":true"# } else { "" });
        Self { outlet: outlet.raw(r#","changes":["#), has_changes: false }
    }

    pub async fn add(&mut self, change: &RowChange<'_>) -> Result<()> {
        if !is_shown(change.table) {
            return Ok(());
        }
        let comma = if std::mem::replace(&mut self.has_changes, true) { "," } else { "" };
        let outlet = self.outlet.raw(comma).raw(r#"{"table":"#).json(&change.table.name);
        outlet.raw(r#","op":"#).json(change.op.name());
        write_object(outlet.raw(r#","key":"#), key(change)).await?;
        if change.op == Op::Delete {
            outlet.raw(r#","row":null"#);
        } else {
            let row = Vec::from_iter(change.values().map(|(column, value)| (&*column.name, value)));
            write_object(outlet.raw(r#","row":"#), row).await?;
        }
        outlet.raw("}");
        Ok(())
    }

    pub async fn end(self) -> Result<()> {
        self.outlet.raw("]}").end_event().await
    }
}

fn is_shown(table: &Table) -> bool {
    table.is_visible()
        && table.id != tidewater_model::TableId::SEQUENCE
        && !tidewater_model::schema::is_sync_table(&table.name)
}

/// SQLite lets many rows have a primary key with a NULL in it.
fn key<'a>(change: &RowChange<'a>) -> Vec<(&'a str, ValueRef<'a>)> {
    let mut key = Vec::from_iter(change.primary_key().map(|(column, it)| (&*column.name, it)));
    if let Key::Rowid(rowid) = change.key
        && (key.is_empty() || key.iter().any(|(_, value)| *value == ValueRef::Null))
    {
        key.push(("rowid", ValueRef::Integer(rowid)));
    }
    key
}

async fn write_object(outlet: &mut Outlet, fields: Vec<(&str, ValueRef<'_>)>) -> Result<()> {
    outlet.raw("{");
    for (place, (name, value)) in fields.into_iter().enumerate() {
        outlet.raw(if place > 0 { "," } else { "" }).json(name).raw(":").value(value).await?;
    }
    outlet.raw("}");
    Ok(())
}
