//! The hooks that `limits.patch` adds to SQLite, for what its progress handler never hears of, and
//! the same for our own work on SQL text.

use super::{unwind, with_host};
use std::sync::Once;
use tidewater_schema::sql::effort::Effort;
use tidewater_sqlite::limits::{self, Listener};

const LOOKS_TO_A_STEP: u64 = 4;

pub(super) fn install() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        limits::report_to(Listener { stops, value_refused, too_deep });
        tidewater_schema::sql::effort::report_to(pace_text);
    });
}

fn pace_text(effort: Effort) {
    let paced = with_host(|host| match effort {
        Effort::Looks(looks) => host.progress(looks / LOOKS_TO_A_STEP),
        Effort::Text(bytes) => host.rewritten(bytes),
    });
    paced.unwrap_or(Ok(())).unwrap_or_else(|halt| unwind(halt));
}

extern "C" fn stops(steps: i64) -> bool {
    with_host(|host| host.progress(steps as u64).is_err()) == Some(true)
}

extern "C" fn value_refused() {
    with_host(|host| host.value_refused());
}

extern "C" fn too_deep() {
    with_host(|host| host.too_deep());
}
