//! Copies a table's rows out of files that outside engines can't read, into one that they can.

use super::appendix::{renamed, schema_with, with_derived};
use super::shred::{fill_defaults, shred};
use super::{FileWriter, OpenFile, Style, Suffixes, conform, slices};
use crate::layout::{self, Derived, Envelope};
use crate::read::source::{SourceReader, Values, Want};
use crate::{Lake, Picked, Scan};
use bytes::Bytes;
use std::sync::Arc;
use tidewater_model::Result;

impl Lake {
    /// The picked rows, with the scan's typed columns and defaults. `None` if a file has been replaced.
    pub async fn plain_copy(
        &self,
        scan: &Scan,
        files: &[Picked],
        suffixes: &Suffixes,
        derived: &dyn Derived,
    ) -> Result<Option<Bytes>> {
        let mut want =
            Want { envelope: Envelope::ALL.into(), values: Values::Encoded, ..scan.want() };
        let encoded = want.schema_with(&[]);
        let schema = schema_with(&layout::schema(&Envelope::ALL, &scan.shreds), derived);
        let shreds = [scan.shreds.clone(), derived.inputs()].concat();
        let mut writer =
            FileWriter::new(self.new_id(), schema.clone(), Style::Plain, self.options.group_rows);
        for file in files {
            // The files are of several shards, and each lies in its own shard's folder.
            want.target.shard = file.shard;
            let reader =
                SourceReader::new(Arc::new(want.clone()), encoded.clone(), file.source.clone());
            for (group, rows) in file.row_groups.iter().enumerate() {
                let keep = file.keep.slice(rows.start, rows.len());
                let read = || async {
                    let open = OpenFile::open(&self.objects, file.shard, file.file(), true).await?;
                    let fetched = open.fetch(&self.objects, group, |id| reader.reads(id)).await?;
                    let decoded = fetched.decode(&want.target.databases, Some(&keep))?;
                    Ok(decoded.and_then(|(_, batch)| reader.shape(reader.stamp(batch), None)))
                };
                let Some(batch) = self.unless_replaced(scan, file, read).await? else {
                    return Ok(None);
                };
                for piece in batch.into_iter().flat_map(|it| slices(it, schema.fields().len())) {
                    let typed = shred(&renamed(&piece, suffixes), Some(&shreds));
                    let whole = with_derived(&fill_defaults(&typed, &scan.defaults), derived);
                    writer.write(&conform(&whole, &schema));
                }
            }
        }
        Ok(Some(writer.finish().1))
    }
}
