//! Carries the lake's errors through DataFusion, and turns DataFusion's into users'.

use crate::mixed;
use datafusion::arrow::error::ArrowError;
use datafusion::common::DataFusionError;
use std::error::Error as _;
use tidewater_model::{Code, Error};

/// An error can quote a whole plan, or a whole value.
const MAX_MESSAGE_CHARS: usize = 2000;

pub fn from_lake(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

pub fn for_user(error: DataFusionError) -> Error {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    if let Some(ours) = causes.find_map(|cause| cause.downcast_ref::<Error>()) {
        return ours.clone();
    }
    match error.find_root() {
        DataFusionError::ResourcesExhausted(cause) => too_large(cause),
        other if other.message().contains("panicked with message") => crashed(),
        other if other.message().contains("does not support logical expression WindowFunction") => {
            bad_request(
                "two window functions here come to the same thing: write it once, in a subquery",
            )
        }
        DataFusionError::IoError(cause) => {
            Code::Unavailable.error(format!("the query couldn't spill to disk: {cause}"))
        }
        DataFusionError::ArrowError(cause, _) => match &**cause {
            ArrowError::ArithmeticOverflow(what) => Code::BadRequest
                .error(format!("integer overflow ({what}): use CAST(c AS DOUBLE) to go further")),
            other => bad_request(&other.to_string()),
        },
        DataFusionError::SQL(cause, _) => bad_request(&cause.to_string()),
        other => bad_request(&other.message()),
    }
}

pub fn too_large(cause: &str) -> Error {
    Code::TooLarge.error(format!(
        "the query needs more memory or disk than this node has for queries just now: \
         narrow it, try it again when fewer are running, or raise lake.query_memory ({cause:.200})"
    ))
}

fn bad_request(message: &str) -> Error {
    if message.contains(mixed::FIELD_NAME) {
        return Code::BadRequest.error(format!("a column that is used here {}", mixed::ADVICE));
    }
    // DataFusion begins by calling `sum` of text a bug of its own.
    let misfit = message.find("No function matches").filter(|_| message.starts_with("Internal"));
    let message = &message[misfit.unwrap_or(0)..];
    Code::BadRequest.error(message.chars().take(MAX_MESSAGE_CHARS).collect::<String>())
}

pub fn crashed() -> Error {
    Code::BadRequest.error("this query hit a bug in the SQL engine: the node's log has the details")
}
