//! The JSON that both transports send, written straight from encoded rows with no allocation.

use serde::Serialize;
use std::io::{Result, Write};
use tidewater_model::sql::{Description, Output, Rows, SqlError};

/// A message that is ready to be written as JSON.
pub trait Encode {
    /// The size of its rows, columns and errors as the engine gave them. The JSON is at most 18
    /// times that, so a large one should be written in pieces.
    fn weight(&self) -> usize;

    fn encode(self, out: &mut impl Write) -> Result<()>;
}

pub(crate) fn weight(result: &std::result::Result<Output, SqlError>) -> usize {
    row_bytes(result) + overhead(result)
}

pub(crate) fn row_bytes(result: &std::result::Result<Output, SqlError>) -> usize {
    match result {
        Ok(Output::Execute(rows)) => rows.bytes(),
        Ok(Output::Batch(steps)) => steps.iter().flatten().flatten().map(Rows::bytes).sum(),
        _ => 0,
    }
}

/// The size of its messages, its description and its list of steps, which no count of rows covers.
pub(crate) fn overhead(result: &std::result::Result<Output, SqlError>) -> usize {
    let of = |error: &SqlError| error.code.len() + error.message.len();
    match result {
        Ok(Output::Batch(steps)) => {
            let errors = steps.iter().flatten().filter_map(|step| step.as_ref().err());
            size_of_val(&steps[..]) + errors.map(of).sum::<usize>()
        }
        Ok(Output::Describe(Description { params, columns, .. })) => {
            let names = params.iter().flatten().map(String::len).sum::<usize>();
            size_of_val(&params[..]) + names + columns.json().len()
        }
        Ok(_) => 0,
        Err(error) => of(error),
    }
}

/// A response that has nothing but its type.
pub(crate) fn bare_response(out: &mut impl Write, kind: &str) -> Result<()> {
    out.write_all(br#"{"type":""#)?;
    out.write_all(kind.as_bytes())?;
    out.write_all(br#""}"#)
}

pub(crate) fn response<W: Write>(out: &mut W, output: &Output) -> Result<()> {
    out.write_all(match output {
        Output::Execute(_) => br#"{"type":"execute","result":"#,
        Output::Batch(_) => br#"{"type":"batch","result":"#,
        Output::Describe(_) => br#"{"type":"describe","result":"#,
        Output::Autocommit(_) => br#"{"type":"get_autocommit","is_autocommit":"#,
        Output::Sequence => br#"{"type":"sequence""#,
    })?;
    result(out, output)?;
    out.write_all(b"}")
}

pub(crate) fn result<W: Write>(out: &mut W, output: &Output) -> Result<()> {
    match output {
        Output::Execute(rows) => statement_result(out, rows),
        Output::Describe(description) => describe_result(out, description),
        Output::Autocommit(is_autocommit) => json(out, is_autocommit),
        Output::Sequence => Ok(()),
        Output::Batch(steps) => {
            out.write_all(br#"{"step_results":"#)?;
            array(out, steps, |out, step| match step {
                Some(Ok(rows)) => statement_result(out, rows),
                _ => out.write_all(b"null"),
            })?;
            out.write_all(br#","step_errors":"#)?;
            array(out, steps, |out, step| match step {
                Some(Err(cause)) => error(out, cause),
                _ => out.write_all(b"null"),
            })?;
            out.write_all(b"}")
        }
    }
}

fn statement_result<W: Write>(out: &mut W, rows: &Rows) -> Result<()> {
    out.write_all(br#"{"cols":"#)?;
    out.write_all(rows.columns.json())?;
    out.write_all(br#","rows":["#)?;
    crate::rows::write(out, &rows.values, rows.columns.len())?;
    out.write_all(b"],")?;
    counts(out, rows.affected, rows.last_insert_rowid)?;
    out.write_all(b"}")
}

fn describe_result<W: Write>(out: &mut W, description: &Description) -> Result<()> {
    out.write_all(br#"{"params":"#)?;
    array(out, &description.params, |out, name| {
        out.write_all(br#"{"name":"#)?;
        json(out, name)?;
        out.write_all(b"}")
    })?;
    out.write_all(br#","cols":"#)?;
    out.write_all(description.columns.json())?;
    let Description { is_explain, is_readonly, .. } = description;
    write!(out, r#","is_explain":{is_explain},"is_readonly":{is_readonly}}}"#)
}

pub(crate) fn counts(out: &mut impl Write, affected: u64, rowid: Option<i64>) -> Result<()> {
    out.write_all(br#""affected_row_count":"#)?;
    json(out, &affected)?;
    let Some(rowid) = rowid else {
        return out.write_all(br#","last_insert_rowid":null"#);
    };
    out.write_all(br#","last_insert_rowid":""#)?;
    json(out, &rowid)?;
    out.write_all(b"\"")
}

pub(crate) fn error(out: &mut impl Write, error: &SqlError) -> Result<()> {
    json(out, error)
}

pub(crate) fn array<W: Write, T>(
    out: &mut W,
    items: impl IntoIterator<Item = T>,
    mut write: impl FnMut(&mut W, T) -> Result<()>,
) -> Result<()> {
    out.write_all(b"[")?;
    for (index, item) in items.into_iter().enumerate() {
        if index > 0 {
            out.write_all(b",")?;
        }
        write(out, item)?;
    }
    out.write_all(b"]")
}

pub(crate) fn json(out: &mut impl Write, item: &(impl Serialize + ?Sized)) -> Result<()> {
    Ok(serde_json::to_writer(out, item)?)
}
