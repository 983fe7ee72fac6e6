//! Looks for a value in bytes, and in each Parquet file among them.

use bytes::Bytes;
use parquet::column::reader::ColumnReader;
use parquet::errors::Result;
use parquet::file::reader::{FileReader, SerializedFileReader};

const MAGIC: &[u8] = b"PAR1";

pub fn places<'a>(bytes: &'a [u8], value: &'a [u8]) -> impl Iterator<Item = usize> + 'a {
    memchr::memmem::find_iter(bytes, value)
}

/// An early spare is its file with every bit inverted.
pub fn has(bytes: &Bytes, value: &[u8]) -> bool {
    let inverted = |bytes: &[u8]| Bytes::from_iter(bytes.iter().map(|byte| !byte));
    let may_be_spare = places(bytes, &inverted(MAGIC)).next().is_some();
    has_as_it_is(bytes, value) || may_be_spare && has_as_it_is(&inverted(bytes), value)
}

/// A bundle is several files in a row, and a store may wrap it.
fn has_as_it_is(bytes: &Bytes, value: &[u8]) -> bool {
    let marks = Vec::from_iter(places(bytes, MAGIC));
    let mut files = marks.windows(2).map(|ends| bytes.slice(ends[0]..ends[1] + MAGIC.len()));
    places(bytes, value).next().is_some() || files.any(|it| is_in_file(it, value).unwrap_or(false))
}

/// Pages show a dictionary's unused entries too. Values show those that share a prefix.
fn is_in_file(file: Bytes, value: &[u8]) -> Result<bool> {
    let file = SerializedFileReader::new(file)?;
    let mut decoded = Vec::new();
    for group in 0..file.num_row_groups() {
        let group = file.get_row_group(group)?;
        for column in 0..group.num_columns() {
            for page in group.get_column_page_reader(column)? {
                decoded.push(page?.buffer().clone().into());
            }
            if let ColumnReader::ByteArrayColumnReader(mut reader) =
                group.get_column_reader(column)?
            {
                let (mut values, mut defined, mut repeated) = Default::default();
                let rows = group.metadata().num_rows() as usize;
                reader.read_records(rows, Some(&mut defined), Some(&mut repeated), &mut values)?;
                decoded.append(&mut values);
            }
        }
    }
    Ok(decoded.iter().any(|bytes| places(bytes.data(), value).next().is_some()))
}
