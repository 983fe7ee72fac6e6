pub use tidewater_threads::Pace;
