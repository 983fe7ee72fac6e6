//! The ways in which the app's traffic can be sent to Tidewater.

#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum ClientKind {
    /// As stock clients do: over HTTP/1.1, to any edge
    Stock,
    /// As the npm package does: over HTTP/2, to each database's leader
    #[default]
    Http2,
}
