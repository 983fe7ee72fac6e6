//! Images that many databases have in common, because they were created alike.
//!
//! Such an image is stored once, and each database keeps its own chain of edits over it. Its
//! checksums are tied to no database. A new one shares it only after reading it back, so damage
//! doesn't spread.

use super::image::Sizes;
use super::{Head, Place};
use std::collections::BTreeMap;
use tidewater_model::DbId;

/// Stands for the database in a common image's checksums.
pub const ANY_DATABASE: DbId = DbId(u64::MAX);

/// A block's number, its count of pages and their sizes. Images that differ in this differ.
pub type Shape = (u32, u8, Sizes);

#[derive(Default)]
pub struct CommonImages {
    /// How many blocks have each.
    users: BTreeMap<Place, u32>,
    /// The one of each shape that a new block should be compared with.
    newest: BTreeMap<Shape, Place>,
}

impl Head {
    pub(super) fn shape(&self, block: u32) -> Shape {
        (block, self.image_pages, self.sizes)
    }
}

impl CommonImages {
    pub fn newest(&self, shape: Shape) -> Option<Place> {
        self.newest.get(&shape).copied()
    }

    /// Says whether no other block has its image.
    pub fn add(&mut self, block: u32, head: &Head) -> bool {
        if !head.is_common {
            return true;
        }
        let users = self.users.entry(head.image).or_default();
        *users += 1;
        if *users == 1 {
            self.newest.insert(head.shape(block), head.image);
        }
        *users == 1
    }

    /// Says whether no other block had its image.
    pub fn remove(&mut self, block: u32, head: &Head) -> bool {
        let Some(users) = self.users.get_mut(&head.image) else { return true };
        *users -= 1;
        if *users > 0 {
            return false;
        }
        self.users.remove(&head.image);
        if self.newest(head.shape(block)) == Some(head.image) {
            self.newest.remove(&head.shape(block));
        }
        true
    }

    /// Lets no further block have the images in these packs.
    pub fn close(&mut self, is_chosen: impl Fn(u32) -> bool) {
        self.newest.retain(|_, place| !is_chosen(place.pack));
    }
}
