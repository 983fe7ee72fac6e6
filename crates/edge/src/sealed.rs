//! Why one of an edge's stored values can't be read.

#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("it fails its checksum")]
    Damaged,
    #[error(transparent)]
    UnknownFormat(tidewater_formats::Unreadable),
    #[error(transparent)]
    Disk(#[from] std::io::Error),
}

impl From<tidewater_formats::Unreadable> for Unreadable {
    fn from(error: tidewater_formats::Unreadable) -> Self {
        match error {
            tidewater_formats::Unreadable::Damaged => Self::Damaged,
            other => Self::UnknownFormat(other),
        }
    }
}
