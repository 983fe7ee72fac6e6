//! Where a SQLite file's pages lie among a database's, for a reader that makes some up.

use crate::Page;
use crate::header::Header;
use crate::sqlite::File;
use tidewater_model::Result;

/// Page numbers here are SQLite's, from 1. A place is a page's number in [`Pages`](crate::Pages).
pub struct Placement(Header);

impl Placement {
    /// `first` is the database's page at place zero.
    pub fn new(first: &Page) -> Result<Self> {
        Header::decode(first).map(Self)
    }

    pub fn place_of(&self, page: u32) -> u32 {
        self.0.locate(File::Main, page - 1)
    }

    /// The page at place zero, if the file had this many pages. None of its pages would move, and
    /// the new ones would lie in order after all that there is.
    pub fn grown_to(&self, pages: u32) -> Page {
        let mut header = self.0.clone();
        header.resize(File::Main, pages);
        header.encode()
    }
}
