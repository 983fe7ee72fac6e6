//! Holds a client's request to its database's [`Caps`]. Upgrades have none.
//!
//! A size is that of the pages which tables and indexes use, so a delete makes room at once. Each
//! transaction is judged as it commits, by all that it has done.

use crate::halt::Halt;
use crate::host::Host;
use crate::meter::Stop;
use crate::syntax::Kind;
use crate::{PAGE_BYTES, Page};
use std::cell::{Cell, RefCell};
use tidewater_model::Error;
use tidewater_model::caps::{self, Caps};
use tidewater_model::schema::{SYNC_CURSORS, creates_sync_cursors};
use tidewater_model::sql::SqlRequest;

/// Fields of SQLite's file header.
const PAGE_COUNT: usize = 28;
const FREE_PAGES: usize = 36;

/// From the second on, one page in this many maps the others, even if they are all free.
const PAGES_TO_A_MAP: u32 = PAGE_BYTES as u32 / 5 + 1;

/// The rows that deletes add, through triggers or a sync client's cursor, may take a database to this
/// many times its cap. With no bound, a trigger would be a way round the cap.
const ROOM_FOR_DELETES: u64 = 2;

#[derive(Default)]
pub struct Capped {
    pub caps: Cell<Caps>,
    /// SQLite is about to write the pages of a commit.
    pub is_committing: Cell<bool>,
    refusal: RefCell<Option<Error>>,
}

/// Whether a statement that writes is a `DELETE` or a `DROP`, or what a sync client sends with those.
pub fn only_removes<'a>(
    kind: Kind,
    inserts: bool,
    sql: &str,
    mut words: impl Iterator<Item = &'a str>,
) -> bool {
    match kind {
        Kind::Rows if inserts => {
            sql.strip_prefix("INSERT INTO ").is_some_and(|rest| rest.starts_with(SYNC_CURSORS))
        }
        Kind::Rows => words.any(|word| word.eq_ignore_ascii_case("DELETE")),
        _ => {
            creates_sync_cursors(sql)
                || words.next().is_some_and(|it| it.eq_ignore_ascii_case("DROP"))
        }
    }
}

fn bytes_in_use(first_page: &Page) -> u64 {
    let field = |at: usize| u32::from_be_bytes(first_page.as_chunks().0[at / 4]);
    let (pages, free) = (field(PAGE_COUNT), field(FREE_PAGES));
    let maps = pages.saturating_sub(1).div_ceil(PAGES_TO_A_MAP);
    u64::from((pages - maps).saturating_sub(free)) * PAGE_BYTES as u64
}

impl Host<'_> {
    pub fn refuse_if_suspended(&self) -> Result<(), Error> {
        if self.capped.caps.get().suspended { Err(caps::suspended()) } else { Ok(()) }
    }

    /// Takes the main file's first page, as SQLite writes it.
    pub fn check_cap(&self, first_page: &Page) -> Result<(), Halt> {
        let (bytes, is_commit) = (bytes_in_use(first_page), self.capped.is_committing.take());
        let passed = self.capped.caps.get().max_bytes.filter(|most| is_commit && bytes > *most);
        let Some(most) = passed else { return Ok(()) };
        let before = self.draft.borrow_mut().committed_first_page();
        let before = before.map_err(|fault| self.meter.stop(fault.into()))?;
        let capture = self.capture.borrow();
        let has_room = || bytes <= most.saturating_mul(ROOM_FOR_DELETES) || !capture.has_new_rows();
        if bytes <= bytes_in_use(&before) || !capture.now.may_add && has_room() {
            return Ok(());
        }
        let error = caps::over_cap(bytes, most);
        self.capped.refusal.replace(Some(error.clone()));
        Err(self.meter.exceed(error.message))
    }

    /// Whether the reply to a request that has run may be kept under its idempotency key, which a
    /// refusal must not outlast. If it can't, the request may not commit anything either.
    pub fn may_keep_reply(&self, request: &SqlRequest) -> Result<bool, Stop> {
        let refusal = self.capped.refusal.take().filter(|_| request.idempotency_key.is_some());
        match refusal.or(self.refuse_if_suspended().err()) {
            Some(error) if self.draft.borrow().is_written() => Err(error.into()),
            refusal => Ok(refusal.is_none()),
        }
    }
}
