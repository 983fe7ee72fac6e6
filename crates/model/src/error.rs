//! The errors that users see. Each code says whether the request was applied.

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The S3 error code with which the embedded store refuses a read of damaged bytes.
pub const DAMAGED_OBJECT: &str = "DamagedObject";

/// Every code but [`Code::OutcomeUnknown`] means that nothing was applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum Code {
    BadRequest,
    SchemaLocked,
    ReadOnly,
    Unauthorized,
    Forbidden,
    NotFound,
    Conflict,
    PastRetention,
    VersionRetired,
    TooLarge,
    NotHome,
    NotYet,
    BufferFull,
    Unavailable,
    OutcomeUnknown,
    Erased,
}

impl Code {
    /// `message` names the cause and what to do.
    pub fn error(self, message: impl Into<String>) -> Error {
        Error { code: self, message: message.into() }
    }

    pub fn name(self) -> &'static str {
        self.name_and_status().0
    }

    pub fn http_status(self) -> u16 {
        self.name_and_status().1
    }

    /// Whether the same request may succeed later, and is safe to send again.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::NotHome | Self::NotYet | Self::BufferFull | Self::Unavailable)
    }

    fn name_and_status(self) -> (&'static str, u16) {
        match self {
            Self::BadRequest => ("BAD_REQUEST", 400),
            Self::SchemaLocked => ("SCHEMA_LOCKED", 400),
            Self::ReadOnly => ("READ_ONLY", 400),
            Self::Unauthorized => ("UNAUTHORIZED", 401),
            Self::Forbidden => ("FORBIDDEN", 403),
            Self::NotFound => ("NOT_FOUND", 404),
            Self::Conflict => ("CONFLICT", 409),
            Self::PastRetention => ("PAST_RETENTION", 410),
            Self::VersionRetired => ("VERSION_RETIRED", 410),
            Self::Erased => ("ERASED", 410),
            Self::TooLarge => ("TOO_LARGE", 413),
            Self::NotHome => ("NOT_HOME", 421),
            Self::NotYet => ("NOT_YET", 425),
            Self::BufferFull => ("BUFFER_FULL", 429),
            Self::Unavailable => ("UNAVAILABLE", 503),
            Self::OutcomeUnknown => ("OUTCOME_UNKNOWN", 504),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: Code,
    pub message: String,
}

const REUSED_KEY: &str = "this Idempotency-Key was used for a different request: choose a new key";

impl Error {
    pub fn reused_key() -> Self {
        Code::Conflict.error(REUSED_KEY)
    }

    /// It is the code's, except for a reused key. The IETF's draft on `Idempotency-Key` gives that 422,
    /// and keeps 409 for a request that may be sent again.
    pub fn http_status(&self) -> u16 {
        if self.message == REUSED_KEY { 422 } else { self.code.http_status() }
    }

    /// The body of an HTTP error. The Go client reads `error`, and the others `message`.
    pub fn to_json(&self) -> String {
        serde_json::json!({"message": self.message, "code": self.code, "error": self.message})
            .to_string()
    }

    /// The status and the body in Iceberg's REST protocol, under `exception` or else the code's own.
    pub fn to_iceberg_json(&self, exception: Option<&str>) -> (u16, String) {
        let (status, usual) = match self.code {
            Code::Unauthorized => (401, "NotAuthorizedException"),
            Code::Forbidden => (403, "ForbiddenException"),
            Code::NotFound => (404, "NoSuchNamespaceException"),
            Code::ReadOnly => (406, "UnsupportedOperationException"),
            code if code.is_transient() => (503, "ServiceUnavailableException"),
            _ => (400, "BadRequestException"),
        };
        let kind = exception.unwrap_or(usual);
        let error = serde_json::json!({"message": self.message, "type": kind, "code": status});
        (status, serde_json::json!({"error": error}).to_string())
    }
}

#[cfg(feature = "axum")]
impl axum::response::IntoResponse for Error {
    fn into_response(self) -> axum::response::Response {
        let status = axum::http::StatusCode::from_u16(self.http_status())
            .expect("every code has a valid status");
        (status, [("content-type", "application/json")], self.to_json()).into_response()
    }
}
