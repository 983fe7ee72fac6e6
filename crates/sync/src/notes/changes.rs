//! A push's steps while they are being corrected, and how one of them refuses the push.

use super::pushed::{Form, Verb};
use super::{NEW, PREFIX};
use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;
use tidewater_model::sql::{SqlError, Step};
use tidewater_model::{Code, Value};
use tidewater_schema::sql::{literal, quote};

const REFUSED: &str = "nothing was pushed, since ";

/// SQL that fails with these words when it is computed. Only a trigger may use `RAISE`.
pub fn refusal(why: &str) -> String {
    format!("json_extract('0', {})", literal(&format!("{REFUSED}{why}")))
}

/// Gives a [`refusal`] its own words.
pub fn explain(error: SqlError) -> SqlError {
    let Some((_, why)) = error.message.split_once(REFUSED) else { return error };
    Code::Conflict.error(format!("{REFUSED}{}", why.trim_end_matches('\''))).into()
}

pub struct Changes<'a> {
    steps: &'a mut [Step],
    /// For the steps that are still as a client writes them.
    forms: Vec<Option<Rc<Form>>>,
}

impl<'a> Changes<'a> {
    pub fn new(steps: &'a mut [Step]) -> Self {
        let mut known = HashMap::new();
        let forms = Vec::from_iter(steps.iter().map(|Step { statement, .. }| {
            let form =
                known.entry(&statement.sql).or_insert_with_key(|it| Form::of(it).map(Rc::new));
            form.clone().filter(|it| it.arguments() == statement.args.len())
        }));
        Self { steps, forms }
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
        self.form(at).is_some_and(|it| it.table.starts_with(PREFIX))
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
