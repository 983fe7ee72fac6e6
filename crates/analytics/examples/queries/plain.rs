//! The same changes for DuckDB, made without the lake: Parquet sorted by database, key and order.
//!
//! `notes` is left out. No query reads it, so it would cost only room.

use crate::traffic::*;
use datafusion::arrow::array::*;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use tidewater_model::ValueRef;
use tidewater_model::changes::Op;

const FILES: usize = 8;
/// As DuckDB writes them.
const GROUP_ROWS: usize = 122_880;

pub fn write(folder: &Path, traffic: &Traffic) {
    let mut numbers: Vec<_> = (0..traffic.databases).collect();
    numbers.sort_by_cached_key(|number| number.to_string());
    std::thread::scope(|scope| {
        for (part, numbers) in numbers.chunks(numbers.len().div_ceil(FILES)).enumerate() {
            scope.spawn(move || write_part(folder, traffic, part, numbers));
        }
    });
}

fn write_part(folder: &Path, traffic: &Traffic, part: usize, numbers: &[usize]) {
    let mut writers = [None, None];
    for &number in numbers {
        let mut workspace = traffic.workspace(number);
        let customers = workspace.customers().into_iter().map(|change| (0, change)).collect();
        let mut jobs = Vec::new();
        for (round, changes) in (0..).zip(&traffic.rounds) {
            jobs.extend(workspace.round(*changes).into_iter().map(|change| (round, change)));
        }
        let tables = [("jobs", &JOBS[..6], jobs), ("customers", &CUSTOMERS[..], customers)];
        for (writer, (table, columns, changes)) in writers.iter_mut().zip(tables) {
            let batch = sorted(number, columns, changes);
            let writer = writer.get_or_insert_with(|| {
                let file = File::create(folder.join(format!("{table}-{part}.parquet"))).unwrap();
                let properties = WriterProperties::builder()
                    .set_compression(Compression::ZSTD(Default::default()))
                    .set_max_row_group_row_count(Some(GROUP_ROWS));
                ArrowWriter::try_new(file, batch.schema(), Some(properties.build())).unwrap()
            });
            writer.write(&batch).unwrap();
        }
    }
    writers.into_iter().flatten().for_each(|writer| drop(writer.close().unwrap()));
}

/// `changes` come in order, each with its round.
fn sorted(db: usize, columns: &[&'static str], changes: Vec<(i64, Change)>) -> RecordBatch {
    let integer = |value| if let ValueRef::Integer(n) = value { Some(n) } else { None };
    let real = |value| if let ValueRef::Real(x) = value { Some(x) } else { None };
    let text = |value| if let ValueRef::Text(it) = value { str::from_utf8(it).ok() } else { None };
    let mut rows: Vec<_> = (0..).zip(&changes).collect();
    rows.sort_by_key(|(_, (_, (_, row)))| integer(row[0].as_ref()));

    let column = |(place, name): (usize, &&'static str)| -> (&str, ArrayRef) {
        let values = rows.iter().map(|(_, (_, (_, row)))| row.get(place).map(|it| it.as_ref()));
        let array: ArrayRef = match *name {
            "id" | "customer" | "minutes" => {
                Arc::new(Int64Array::from_iter(values.map(|it| it.and_then(integer))))
            }
            "price" => Arc::new(Float64Array::from_iter(values.map(|it| it.and_then(real)))),
            _ => Arc::new(StringArray::from_iter(values.map(|it| it.and_then(text)))),
        };
        (name, array)
    };
    let name = format!("db{db}");
    let deletes = rows.iter().map(|(_, (_, (op, _)))| Some(*op == Op::Delete));
    let envelope: [(&str, ArrayRef); 4] = [
        ("_db", Arc::new(StringArray::from_iter_values(rows.iter().map(|_| &name)))),
        ("_order", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.0)))),
        ("_round", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.1.0)))),
        ("_deleted", Arc::new(BooleanArray::from_iter(deletes))),
    ];
    let all = envelope.into_iter().chain(columns.iter().enumerate().map(column));
    RecordBatch::try_from_iter_with_nullable(all.map(|(name, array)| (name, array, true))).unwrap()
}
