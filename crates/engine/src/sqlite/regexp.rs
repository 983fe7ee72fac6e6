//! The function behind `REGEXP`, which SQLite leaves to each program. Django and SQLAlchemy add their own
//! to a file, and can't to a server.
//!
//! Only a statement may call it. A schema that did would not work in an export or on a phone.

use super::handle::succeeded;
use super::{Handle, with_host};
use regex_automata::meta::Regex;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::ValueRef;
use rusqlite::{Error, Result, ffi};
use std::borrow::Cow;

const LONGEST_PATTERN_BYTES: usize = 50_000;
const LARGEST_COMPILED_BYTES: usize = 2 << 20;
/// About as many of SQLite's steps as the largest pattern takes to compile.
const STEPS_TO_COMPILE: u64 = 200_000;
/// A search can't be interrupted. At worst it visits all of a compiled pattern for each byte of its text,
/// and this many such bytes take some seconds.
const MOST_VISITED_BYTES: u64 = 1 << 35;
const VISITED_BYTES_IN_A_STEP: u64 = 4096;

pub(super) fn register(handle: &Handle) -> Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DIRECTONLY;
    handle.create_scalar_function("regexp", 2, flags, |call| {
        let (Some(pattern), Some(text)) = (text_of(call, 0), text_of(call, 1)) else {
            return Ok(None);
        };
        let regex = match call.get_aux::<Regex>(0)? {
            Some(regex) => regex,
            None => call.set_aux(0, compile(&pattern)?)?,
        };
        let visited = (text.len() as u64).saturating_mul(regex.memory_usage() as u64);
        if visited > MOST_VISITED_BYTES {
            return Err(refusal("this REGEXP pattern is too complex for so long a text".into()));
        }
        spend(visited / VISITED_BYTES_IN_A_STEP)?;
        Ok(Some(regex.is_match(&*text)))
    })
}

fn compile(pattern: &[u8]) -> Result<Regex> {
    if pattern.len() > LONGEST_PATTERN_BYTES {
        return Err(refusal("REGEXP pattern too complex".into()));
    }
    spend(STEPS_TO_COMPILE)?;
    let config = Regex::config().nfa_size_limit(Some(LARGEST_COMPILED_BYTES));
    Regex::builder().configure(config).build(&String::from_utf8_lossy(pattern)).map_err(|error| {
        let cause = error.syntax_error().map_or("it is too complex".into(), ToString::to_string);
        refusal(format!("this REGEXP pattern can't be used: {cause}"))
    })
}

fn text_of<'a>(call: &'a Context<'_>, argument: usize) -> Option<Cow<'a, [u8]>> {
    match call.get_raw(argument) {
        ValueRef::Null => None,
        ValueRef::Integer(integer) => Some(integer.to_string().into_bytes().into()),
        ValueRef::Real(real) => Some(format!("{real:?}").into_bytes().into()),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => Some(bytes.into()),
    }
}

fn spend(steps: u64) -> Result<()> {
    let must_stop = with_host(|host| host.progress(steps).is_err()) == Some(true);
    succeeded(if must_stop { ffi::SQLITE_INTERRUPT } else { ffi::SQLITE_OK })
}

fn refusal(message: String) -> Error {
    Error::UserFunctionError(message.into())
}
