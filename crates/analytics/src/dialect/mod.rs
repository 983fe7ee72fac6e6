//! The SQL that analysts may write, and what it means. Nothing else is accepted.
//!
//! DataFusion plans the relational part of a query. It chooses no function, operator or cast:
//!
//! 1. [`syntax`] refuses each clause that isn't on its list, and turns each operation into a call.
//! 2. The [`Binder`] gets each call with its arguments' types, and picks one of the listed
//!    [`overloads`] by PostgreSQL's rules.
//!
//! Both note what they accepted in [`Uses`], so that the tests can tell whether everything in
//! [`accepted`] has been compared with an oracle.

mod advice;
mod binder;
mod casts;
mod common;
mod functions;
mod kernel;
mod local_times;
mod offsets;
mod overloads;
mod recursion;
mod retyped;
mod sets;
mod shared;
mod syntax;
mod tags;
pub mod time;
mod totals;
mod types;

pub use binder::Binder;
pub use casts::{implicit_cast, to_boolean, with_plain_results, written_cast};
pub use functions::logic::{can_fail, never_fails};
pub use functions::numerics::literal as number_literal;
pub use functions::patterns::like_pattern;
pub use local_times::LocalTimes;
pub use recursion::{
    check_forgotten_booleans, check_recursion, roles_hold, without_roles_in_recursion,
};
pub use shared::plan_statement;
pub(crate) use syntax::supports;
pub use syntax::{
    Grammar, Meter, column_or_item, derived, each_own_expr, first_items, is_isnull, label_at,
    label_shown, lower, selects, table_alias, unbracket, unbracket_sorted, with_bracketed_keys,
};
pub use tags::{is_clash, without_tags};
pub use time::clock_text;
pub use time::interval::{interval_keys, interval_text};
pub use types::{FREE_NUMERIC, FREE_SCALE, MAX_SCALE, Role, is_json};

use datafusion::logical_expr::ScalarUDF;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The name of every clause, and of every function, operator and cast with its arguments' types.
pub fn accepted() -> BTreeSet<String> {
    let listed = syntax::clauses().chain(totals::names()).map(String::from);
    listed.chain(overloads::all().map(|overload| overload.signature.clone())).collect()
}

/// The part of [`accepted`] that one query uses. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Uses(Arc<Mutex<BTreeSet<&'static str>>>);

impl Uses {
    fn note(&self, name: &'static str) {
        self.0.lock().insert(name);
    }

    pub fn names(&self) -> Vec<&'static str> {
        self.0.lock().iter().copied().collect()
    }
}

/// The functions that bound plans call. Workers look them up by name.
pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    let computed = overloads::all().filter_map(overloads::Overload::function);
    computed.chain(casts::functions()).chain([binder::arguments_function(), recursion::function()])
}
