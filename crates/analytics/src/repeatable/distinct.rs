//! Counts different texts, blobs or rows in a set that starts empty, and reports all that it holds.

use datafusion::arrow::array::{Array, ArrayRef, AsArray, LargeBinaryArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{HashSet, Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use std::sync::Arc;

/// What the allocator adds to a value, and the value's view in a state.
const MORE_BYTES_A_VALUE: usize = 32;

#[derive(Debug)]
pub struct DistinctBytes {
    data_type: DataType,
    /// It turns a row, as in `count(DISTINCT (a, b))`, into bytes and back.
    rows: Option<RowConverter>,
    values: HashSet<Box<[u8]>>,
    value_bytes: usize,
}

impl DistinctBytes {
    /// `None` for the types that DataFusion counts well.
    pub fn of(data_type: &DataType) -> Option<Self> {
        use DataType::*;
        let rows = match data_type {
            Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView => None,
            Struct(_) => Some(RowConverter::new(vec![SortField::new(data_type.clone())]).ok()?),
            _ => return None,
        };
        Some(Self {
            data_type: data_type.clone(),
            rows,
            values: HashSet::default(),
            value_bytes: 0,
        })
    }

    fn all(&self) -> Result<ArrayRef> {
        if let Some(converter) = &self.rows {
            let parser = converter.parser();
            return Ok(converter
                .convert_rows(self.values.iter().map(|it| parser.parse(it)))?
                .remove(0));
        }
        let mut values: ArrayRef = Arc::new(LargeBinaryArray::from_iter_values(&self.values));
        if self.data_type.is_string() {
            values = cast(&values, &DataType::LargeUtf8)?;
        }
        Ok(cast(&values, &self.data_type)?)
    }

    fn add_all(&mut self, array: &ArrayRef) -> Result<()> {
        if let Some(converter) = &self.rows {
            let rows = converter.convert_columns(std::slice::from_ref(array))?;
            (0..array.len()).for_each(|it| self.add(array.is_valid(it).then(|| rows.row(it))));
            return Ok(());
        }
        match array.data_type() {
            DataType::Utf8View => array.as_string_view().iter().for_each(|it| self.add(it)),
            DataType::BinaryView => array.as_binary_view().iter().for_each(|it| self.add(it)),
            _ => {
                let array = cast(array, &DataType::LargeBinary)?;
                array.as_binary::<i64>().iter().for_each(|it| self.add(it));
            }
        }
        Ok(())
    }

    fn add(&mut self, value: Option<impl AsRef<[u8]>>) {
        if let Some(value) = value.as_ref().map(AsRef::as_ref)
            && !self.values.contains(value)
        {
            self.value_bytes += value.len() + MORE_BYTES_A_VALUE;
            self.values.insert(value.into());
        }
    }
}

impl Accumulator for DistinctBytes {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add_all(&values[0])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|list| self.add_all(&list))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![SingleRowListArrayBuilder::new(self.all()?).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Int64(Some(self.values.len() as i64)))
    }

    fn size(&self) -> usize {
        size_of::<Self>()
            + self.values.allocation_size()
            + self.value_bytes
            + self.rows.as_ref().map_or(0, RowConverter::size)
    }
}
