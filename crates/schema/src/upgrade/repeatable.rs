//! Replaces SQLite's clock and random numbers on one connection.

use crate::describe::{from_sqlite, to_sqlite};
use crate::sql::commas;
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::Value as SqliteValue;
use rusqlite::{Connection, params_from_iter};
use std::sync::Arc;
use tidewater_model::{Timestamp, ValueRef, Version, limits};

/// Each function that reads the clock, the built-in that it stands for, and which argument is a time.
const CLOCK_READERS: &[(&str, &str, usize)] = &[
    ("date", "date", 0),
    ("time", "time", 0),
    ("datetime", "datetime", 0),
    ("julianday", "julianday", 0),
    ("unixepoch", "unixepoch", 0),
    ("strftime", "strftime", 1),
    ("timediff", "timediff", 0),
    ("current_date", "date", 0),
    ("current_time", "time", 0),
    ("current_timestamp", "datetime", 0),
];

pub(crate) fn may_read_clock(function: &str) -> bool {
    CLOCK_READERS.iter().any(|(name, ..)| *name == function)
}

struct State {
    now: String,
    random: ChaCha8Rng,
    has_drawn: bool,
    /// Has the built-in functions. Most migrations never read the clock.
    stock: Option<Connection>,
}

pub struct Repeatable(Arc<Mutex<State>>);

impl Repeatable {
    pub fn install(connection: &Connection) -> rusqlite::Result<Self> {
        let (random, stock) = (ChaCha8Rng::from_seed([0; 32]), None);
        let shared =
            Arc::new(Mutex::new(State { now: String::new(), random, has_drawn: false, stock }));
        let varying = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
        for &(name, built_in, time_at) in CLOCK_READERS {
            let state = shared.clone();
            let call = move |call: &mut Context<'_>| state.lock().call(built_in, time_at, call);
            let steady = varying | FunctionFlags::SQLITE_DETERMINISTIC;
            connection.create_scalar_function(name, -1, steady, call)?;
        }
        let state = shared.clone();
        let random =
            move |_: &mut Context<'_>| Ok((state.lock().draw().next_u64() as i64).max(-i64::MAX));
        connection.create_scalar_function("random", 0, varying, random)?;
        let state = shared.clone();
        connection.create_scalar_function("randomblob", 1, varying, move |call| {
            let length = call.get::<i64>(0).or_else(|_| call.get::<f64>(0).map(|n| n as i64))?;
            // One byte too many is enough for SQLite to refuse it.
            let mut bytes = vec![0; length.clamp(1, limits::ROW_BYTES as i64 + 1) as usize];
            state.lock().draw().fill_bytes(&mut bytes);
            Ok(bytes)
        })?;
        Ok(Self(shared))
    }

    /// Sets the clock and the random numbers for one version's migration.
    pub fn start(&self, now: Timestamp, seed: u64, version: Version) {
        self.set(now, ChaCha8Rng::seed_from_u64(seed), version);
    }

    /// As [`Repeatable::start`], with numbers that nobody can work out who lacks the key.
    pub(super) fn start_keyed(&self, now: Timestamp, key: [u8; 32], version: Version) {
        self.set(now, ChaCha8Rng::from_seed(key), version);
    }

    fn set(&self, now: Timestamp, random: ChaCha8Rng, version: Version) {
        let mut state = self.0.lock();
        state.now = Timestamp(now.0 / 1000 * 1000).to_string();
        state.random = random;
        state.random.set_stream(version.0.into());
    }

    pub(super) fn has_drawn(&self) -> bool {
        self.0.lock().has_drawn
    }
}

impl State {
    fn draw(&mut self) -> &mut ChaCha8Rng {
        self.has_drawn = true;
        &mut self.random
    }

    fn call(
        &mut self,
        function: &str,
        time_at: usize,
        call: &Context,
    ) -> rusqlite::Result<SqliteValue> {
        let now = ValueRef::Text(self.now.as_bytes());
        let mut arguments: Vec<_> =
            (0..call.len()).map(|at| from_sqlite(call.get_raw(at))).collect();
        let is = |value: Option<&ValueRef>, words: &[&str]| {
            matches!(value, Some(ValueRef::Text(text))
                if words.iter().any(|word| text.eq_ignore_ascii_case(word.as_bytes())))
        };
        // With no time, or with only the modifier for fractions, the time is now.
        if arguments.len() == time_at || is(arguments.get(time_at), &["subsec", "subsecond"]) {
            arguments.insert(time_at, now);
        }
        for argument in arguments.iter_mut().skip(time_at) {
            if is(Some(argument), &["now"]) {
                *argument = now;
            }
        }
        let select = format!("SELECT {function}({})", commas(arguments.iter().map(|_| "?")));
        let arguments = arguments.into_iter().map(to_sqlite);
        let stock = match &mut self.stock {
            Some(stock) => stock,
            none => none.insert(Connection::open_in_memory()?),
        };
        stock.prepare_cached(&select)?.query_row(params_from_iter(arguments), |row| row.get(0))
    }
}
