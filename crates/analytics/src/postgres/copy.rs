//! `COPY … TO STDOUT`. Each value is encoded as for a query, and only the framing differs.

use super::duckdb;
use super::reading::ClientStatement;
use bytes::{Buf, BufMut, Bytes};
use datafusion::sql::sqlparser::ast::{
    self, CopyLegacyCsvOption, CopyLegacyOption, CopyOption, CopySource, CopyTarget,
};
use pgwire::api::portal::Format;
use pgwire::api::results::FieldInfo;
use pgwire::messages::PgWireBackendMessage as Message;
use pgwire::messages::copy::{CopyData, CopyDone, CopyOutResponse};
use pgwire::messages::data::DataRow;
use tidewater_model::{Code, Error, Result};
use tidewater_schema::sql::commas;

/// The signature, then no flags and no extension.
const BINARY_START: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const BINARY_END: &[u8] = &[0xff, 0xff];

#[derive(Clone, Copy, PartialEq)]
enum Style {
    Text,
    Csv,
    Binary,
}

pub struct CopyOut {
    style: Style,
    delimiter: u8,
    null: String,
    header: bool,
    pub is_duckdbs: bool,
}

fn unknown(option: impl std::fmt::Display) -> Error {
    Code::BadRequest.error(format!(
        "COPY doesn't take {option}: it has FORMAT text, csv or binary, HEADER, NULL and a \
         DELIMITER such as ',' or '|'"
    ))
}

impl CopyOut {
    /// How to write the rows, and the query that gives them. `None` for any other statement.
    pub fn of(statement: &ClientStatement) -> Result<Option<(Self, ClientStatement)>> {
        let Some(ast::Statement::Copy {
            source,
            to: true,
            target: CopyTarget::Stdout,
            options,
            legacy_options,
            ..
        }) = statement.ast()
        else {
            return Ok(None);
        };
        let query = match source {
            CopySource::Query(_) => statement.inner_query(),
            CopySource::Table { table_name, columns } => {
                let columns = if columns.is_empty() {
                    "*".into()
                } else {
                    commas(columns.iter().map(ToString::to_string))
                };
                ClientStatement::parse_all(&format!("SELECT {columns} FROM {table_name}"))?
                    .remove(0)
            }
        };
        Ok(Some((Self::new(options, legacy_options)?, query)))
    }

    fn new(options: &[CopyOption], legacy: &[CopyLegacyOption]) -> Result<Self> {
        let (mut style, mut delimiter, mut null, mut header) = (Style::Text, None, None, false);
        for option in options {
            match option {
                CopyOption::Format(name) => {
                    style = match &*name.value.to_ascii_lowercase() {
                        "text" => Style::Text,
                        "csv" => Style::Csv,
                        "binary" => Style::Binary,
                        _ => return Err(unknown(option)),
                    }
                }
                CopyOption::Delimiter(letter) => delimiter = Some(*letter),
                CopyOption::Null(text) => null = Some(text.clone()),
                CopyOption::Header(has) => header = *has,
                other => return Err(unknown(other)),
            }
        }
        for option in legacy {
            match option {
                CopyLegacyOption::Binary => style = Style::Binary,
                CopyLegacyOption::Csv(more)
                    if more.iter().all(|it| *it == CopyLegacyCsvOption::Header) =>
                {
                    (style, header) = (Style::Csv, header || !more.is_empty());
                }
                CopyLegacyOption::Delimiter(letter) => delimiter = Some(*letter),
                CopyLegacyOption::Null(text) => null = Some(text.clone()),
                CopyLegacyOption::Header => header = true,
                other => return Err(unknown(other)),
            }
        }
        if style == Style::Binary && (header || delimiter.is_some() || null.is_some()) {
            return Err(unknown("other options with FORMAT binary"));
        }
        let is_csv = style == Style::Csv;
        let delimiter = delimiter.unwrap_or(if is_csv { ',' } else { '\t' });
        let null = null.unwrap_or_else(|| if is_csv { "" } else { "\\N" }.into());
        let is_mark = delimiter.is_ascii_punctuation() && !"\\.\"".contains(delimiter);
        if !is_mark && !"\t ".contains(delimiter) {
            return Err(unknown(format!("the delimiter {delimiter:?}")));
        }
        if null.contains([delimiter, '\r', '\n', '"']) {
            return Err(unknown(format!("{null:?} for NULL")));
        }
        Ok(Self {
            style,
            delimiter: delimiter as u8,
            null,
            header,
            is_duckdbs: duckdb::is_its_copy(options),
        })
    }

    pub fn is_binary(&self) -> bool {
        self.style == Style::Binary
    }

    pub fn format(&self) -> Format {
        if self.is_binary() { Format::UnifiedBinary } else { Format::UnifiedText }
    }

    pub fn start(&self, fields: &[FieldInfo]) -> Vec<Message> {
        let format = i8::from(self.style == Style::Binary);
        let formats = vec![format.into(); fields.len()];
        let response = CopyOutResponse::new(format, fields.len() as i16, formats);
        let names = fields.iter().map(|field| Some(field.name().as_bytes()));
        let header = self.header.then(|| self.line(names));
        [Message::CopyOutResponse(response)].into_iter().chain(header).collect()
    }

    /// Clients expect the binary format's start in the message that has the first row.
    pub fn row(&self, row: &DataRow, is_first: bool) -> Message {
        if self.style == Style::Binary {
            let mut bytes = if is_first { BINARY_START.to_vec() } else { Vec::new() };
            bytes.put_i16(row.field_count);
            bytes.put_slice(&row.data);
            return data(bytes);
        }
        let mut rest = &row.data[..];
        self.line((0..row.field_count).map(|_| {
            let length = usize::try_from(rest.get_i32()).ok()?;
            rest.split_off(..length)
        }))
    }

    pub fn end(&self, rows: usize) -> Vec<Message> {
        let start = if rows == 0 { BINARY_START } else { &[] };
        let last = (self.style == Style::Binary).then(|| data([start, BINARY_END].concat()));
        last.into_iter().chain([Message::CopyDone(CopyDone::new())]).collect()
    }

    fn line<'a>(&self, values: impl Iterator<Item = Option<&'a [u8]>>) -> Message {
        let mut line = Vec::new();
        for (place, value) in values.enumerate() {
            line.extend((place > 0).then_some(self.delimiter));
            match value {
                None => line.put_slice(self.null.as_bytes()),
                Some(value) if self.style == Style::Csv => self.put_quoted(&mut line, value),
                Some(value) => self.put_escaped(&mut line, value),
            }
        }
        line.push(b'\n');
        data(line)
    }

    fn put_quoted(&self, line: &mut Vec<u8>, value: &[u8]) {
        let is_special = |byte: &u8| [self.delimiter, b'"', b'\r', b'\n'].contains(byte);
        // A line of `\.` would end the data.
        let needs =
            value == self.null.as_bytes() || value == b"\\." || value.iter().any(is_special);
        line.extend(needs.then_some(b'"'));
        for byte in value {
            line.extend((*byte == b'"').then_some(b'"'));
            line.push(*byte);
        }
        line.extend(needs.then_some(b'"'));
    }

    fn put_escaped(&self, line: &mut Vec<u8>, value: &[u8]) {
        for &byte in value {
            match byte {
                8..=13 => line.extend([b'\\', b"btnvfr"[usize::from(byte - 8)]]),
                _ if byte == b'\\' || byte == self.delimiter => line.extend([b'\\', byte]),
                _ => line.push(byte),
            }
        }
    }
}

fn data(bytes: Vec<u8>) -> Message {
    Message::CopyData(CopyData::new(Bytes::from(bytes)))
}
