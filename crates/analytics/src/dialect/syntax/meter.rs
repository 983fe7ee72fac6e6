//! Ends a parse that goes on too long. The parser tries one reading of a word, and on failure
//! another, so nested mistakes take time that doubles with each level.

use datafusion::sql::sqlparser::parser::ParserError;
use std::cell::Cell;

const STEPS_A_TOKEN: usize = 8;
const SPARE_STEPS: usize = 50_000;

/// A step is the start of an expression.
#[derive(Debug)]
pub struct Meter(Cell<usize>);

impl Meter {
    pub fn for_tokens(count: usize) -> Self {
        Self(Cell::new(count * STEPS_A_TOKEN + SPARE_STEPS))
    }

    /// Its error is the one after which the parser tries nothing else.
    pub fn step(&self) -> Result<(), ParserError> {
        self.0.set(self.0.get().checked_sub(1).ok_or(ParserError::RecursionLimitExceeded)?);
        Ok(())
    }

    pub fn is_spent(&self) -> bool {
        self.0.get() == 0
    }
}
