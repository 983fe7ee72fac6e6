//! `string_agg` over a frame whose start moves. DataFusion's own can't take a row out again.

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::Accumulator;
use std::collections::VecDeque;

#[derive(Debug)]
pub struct Moving {
    separator: String,
    texts: VecDeque<String>,
}

impl Moving {
    pub fn new(separator: &str) -> Self {
        Self { separator: separator.into(), texts: VecDeque::new() }
    }
}

impl Accumulator for Moving {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let texts = cast(&values[0], &DataType::Utf8View)?;
        self.texts.extend(texts.as_string_view().iter().flatten().map(String::from));
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.texts.drain(..values[0].len() - values[0].logical_null_count());
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let texts = self.texts.make_contiguous();
        Ok(ScalarValue::LargeUtf8((!texts.is_empty()).then(|| texts.join(&self.separator))))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a window's frame is never split")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a window's frame is never split")
    }

    fn size(&self) -> usize {
        self.texts.iter().map(|text| size_of::<String>() + text.capacity()).sum()
    }
}
