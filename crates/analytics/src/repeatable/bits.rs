//! `bit_and`, `bit_or` and `bit_xor` over a frame that moves, at a cost that doesn't grow with the frame.

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::Int64Type;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err, internal_err};
use datafusion::logical_expr::Accumulator;

#[derive(Debug)]
pub struct MovingBits {
    /// Whether the result has a bit, by how many values have it, and how many there are.
    has_bit: fn(i64, i64) -> bool,
    values: i64,
    /// For each bit, how many of the values have it.
    counts: [i64; 64],
}

impl MovingBits {
    pub fn of(function: &str) -> Option<Self> {
        let has_bit = match function {
            "bit_and" => |count, all| count == all,
            "bit_or" => |count, _| count > 0,
            "bit_xor" => |count, _| count % 2 == 1,
            _ => return None,
        };
        Some(Self { has_bit, values: 0, counts: [0; 64] })
    }

    fn add(&mut self, values: &ArrayRef, step: i64) -> Result<()> {
        let values = values.as_primitive_opt::<Int64Type>();
        for value in
            values.ok_or_else(|| internal_datafusion_err!("bits of no integer"))?.iter().flatten()
        {
            self.values += step;
            for (bit, count) in self.counts.iter_mut().enumerate() {
                *count += step * (value >> bit & 1);
            }
        }
        Ok(())
    }
}

impl Accumulator for MovingBits {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.add(&arguments[0], 1)
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.add(&arguments[0], -1)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let bit = |count: &i64| i64::from((self.has_bit)(*count, self.values));
        let bits = self.counts.iter().rev().fold(0, |bits, count| bits << 1 | bit(count));
        Ok(ScalarValue::Int64((self.values > 0).then_some(bits)))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame is not computed in parts")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame is not computed in parts")
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}
