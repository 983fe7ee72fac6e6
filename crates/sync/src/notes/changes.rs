//! A push's steps while they are being corrected, and how one of them refuses the push.

use super::{NEW, is_note};
use crate::pushed::{Form, Verb, forms};
use std::ops::Range;
use std::rc::Rc;
use tidewater_model::sql::{SqlError, Statement, Step};
use tidewater_model::{Code, Error, Value};
use tidewater_schema::sql::{literal, quote};

const REFUSED: &str = "nothing was pushed, since ";

/// SQL that fails with these words when it is computed. Only a trigger may use `RAISE`.
pub fn refusal(why: &str) -> String {
    format!("json_extract('0', {})", literal(&format!("{REFUSED}{why}")))
}

/// Gives a [`refusal`] its own words.
pub fn explain(error: SqlError) -> SqlError {
    let Some((_, why)) = error.message.split_once(REFUSED) else { return error };
    refused(why.trim_end_matches('\'').replace("''", "'").as_str()).into()
}

pub fn refused(why: &str) -> Error {
    Code::Conflict.error(format!("{REFUSED}{why}"))
}

pub struct Changes<'a> {
    steps: &'a mut [Step],
    /// For the steps that are still as a client writes them.
    forms: Vec<Option<Rc<Form>>>,
    /// How many of the push's changes come before these.
    start: usize,
    /// Further statements, each with the place in the push of the change that it follows.
    pub added: Vec<(usize, Statement)>,
}

impl<'a> Changes<'a> {
    pub fn new(steps: &'a mut [Step], start: usize) -> Self {
        Self { forms: forms(steps), steps, start, added: Vec::new() }
    }

    pub fn in_push(&self, at: usize) -> usize {
        self.start + at
    }

    pub fn follow(&mut self, at: usize, statement: Statement) {
        self.added.push((self.in_push(at), statement));
    }

    /// Each note moves up, to stay beside its update.
    pub fn take_extra_updates(&mut self) {
        for at in super::extra_updates(self.steps, &self.forms) {
            self.take(at);
            self.steps.swap(at - 1, at);
            self.forms.swap(at - 1, at);
        }
    }

    pub fn places(&self) -> Range<usize> {
        0..self.steps.len()
    }

    pub fn form(&self, at: usize) -> Option<Rc<Form>> {
        self.forms.get(at)?.clone()
    }

    pub fn such(&self, at: usize, verb: Verb, table: &str) -> Option<Rc<Form>> {
        self.form(at).filter(|it| it.verb == verb && it.table.eq_ignore_ascii_case(table))
    }

    pub fn is_note(&self, at: usize) -> bool {
        self.form(at).is_some_and(|it| is_note(&it))
    }

    pub fn args(&self, at: usize) -> &[Value] {
        &self.steps[at].statement.args
    }

    pub fn key(&self, at: usize) -> Option<Vec<Value>> {
        Some(self.form(at)?.key_in(self.args(at)))
    }

    pub fn args_mut(&mut self, at: usize) -> &mut [Value] {
        &mut self.steps[at].statement.args
    }

    /// Gives the arguments that the step had.
    pub fn put(&mut self, at: usize, sql: String, args: Vec<Value>) -> Vec<Value> {
        let statement = &mut self.steps[at].statement;
        (self.forms[at], statement.sql) = (None, sql);
        std::mem::replace(&mut statement.args, args)
    }

    pub fn take(&mut self, at: usize) -> Vec<Value> {
        self.put(at, String::new(), Vec::new())
    }
}

/// Names a row in a map, as values have no hash.
pub fn row_name(table: &str, key: &[Value]) -> String {
    format!("{key:?}{}", table.to_ascii_lowercase())
}

/// The columns that a note says were changed, each with the place of its new value.
pub fn noted_changes<'a>(note: &'a Form, args: &[Value]) -> impl Iterator<Item = (&'a str, usize)> {
    let changed = (1..args.len()).filter(|at| args[*at] != args[at - 1]);
    changed.filter_map(|at| Some((note.columns[at].strip_prefix(NEW)?, at)))
}

/// Assignments of those, from the note's own arguments.
pub fn noted_assignments(note: &Form, args: &[Value]) -> impl Iterator<Item = String> {
    noted_changes(note, args).map(|(column, at)| format!("{} = ?{}", quote(column), at + 1))
}
