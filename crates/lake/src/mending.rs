//! Reads a file that the store has damaged, has lost or fails to give: by its parity, or else from a spare.

use crate::compact::early_spares::{Early, inverted};
use crate::damage::{Extent, Piece};
use crate::manifest::{Kind, ObjectId};
use crate::objects::{Fault, Objects, Outcome};
use bytes::Bytes;
use object_store::path::Path;
use std::ops::Range;
use tidewater_model::updates::Since;

impl Objects {
    /// As [`Objects::pieces`], for the file that lies at this range of the object. The object stays as it is, and is
    /// listed as damaged or missing all the same.
    ///
    /// Stores that check their own disks refuse a damaged object, each with an error of its own. So any failure that has
    /// outlasted the client's tries is a reason to look for a spare.
    pub async fn mended_pieces(
        &self,
        path: &Path,
        file: Range<u64>,
        pieces: Vec<Piece>,
    ) -> Outcome<Vec<Bytes>> {
        let fault = match self.pieces_by_parity(path, file.clone(), pieces.clone()).await {
            Ok(read) => return Ok(read),
            Err(fault) => fault,
        };
        let lasting = self.in_lasting_spare(path, file, &pieces);
        let (lasting, early) = futures::join!(lasting, self.in_early_spare(path, &pieces));
        match &fault {
            // An early spare may outlast a file that was replaced and deleted, but a lasting one goes first.
            Fault::Gone(_) if lasting.is_some() => drop(self.damage.note_missing(path)),
            Fault::Failed(_)
                if !fault.is_damage() && lasting.as_ref().or(early.as_ref()).is_some() =>
            {
                self.damage.note(path, Extent::Pieces(pieces), "the store fails to give it");
            }
            _ => {}
        }
        lasting.or(early).ok_or(fault)
    }

    async fn in_lasting_spare(
        &self,
        path: &Path,
        file: Range<u64>,
        pieces: &[Piece],
    ) -> Option<Vec<Bytes>> {
        Since::<4, _>::new(self.latest().version, ()).filter(|_| file.start == 0)?;
        let name = ObjectId::from_path(path)?.spare().path(None, Kind::Parquet);
        let spare = path.parent()?.join(name.filename()?);
        self.has_at_hand(&spare).await.then_some(())?;
        self.pieces_by_parity(&spare, file, pieces.to_vec()).await.ok()
    }

    async fn in_early_spare(&self, path: &Path, pieces: &[Piece]) -> Option<Vec<Bytes>> {
        let id = ObjectId::from_path(path).filter(|_| self.latest().has_early_spares())?;
        let read = async |spare: Path| {
            self.has_at_hand(&spare).await.then_some(())?;
            let ranges = Vec::from_iter(pieces.iter().map(|piece| piece.range.clone()));
            let stored = self.store.get_ranges(&spare, &ranges).await.ok()?;
            let checked = |(piece, stored): (&Piece, Bytes)| {
                Some(inverted(&stored)).filter(|bytes| piece.check(bytes).is_ok())
            };
            pieces.iter().zip(stored).map(checked).collect::<Option<Vec<_>>>()
        };
        let (fresh, shared) =
            futures::join!(read(Early::Fresh.path(id)), read(Early::Shared.path(id)));
        fresh.or(shared)
    }
}
