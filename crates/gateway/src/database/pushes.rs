//! The Hrana requests by which Turso's sync clients push their changes.

use super::http::Call;
use super::{Answer, Databases};
use crate::admission::Admitted;
use tidewater_model::Result;
use tidewater_model::sql::{Access, SqlRequest};
use tidewater_sync::{Cursor, CursorRead, Push, Stored, Unnoted, advise, refuse_other_frames};

impl Call<'_> {
    /// Runs any request. Only a sync client's is changed on the way.
    pub(super) async fn run_any(
        &mut self,
        databases: &Databases,
        admitted: &Admitted<'_>,
        mut request: SqlRequest,
    ) -> Result<Answer> {
        if let Some(cursor) = Cursor::of(&request) {
            let pushed = Box::pin(self.run_once(databases, admitted, request, cursor));
            return pushed.await.map_err(advise);
        }
        refuse_other_frames(&request.commands)?;
        let read = CursorRead::rewrite(&mut request);
        let answer = self.run_whole(databases, admitted, request, &Unnoted::default()).await;
        let Some(read) = read else { return answer };
        let mut answer = answer.map_err(advise)?;
        read.restore(&mut answer.reply.results);
        Ok(answer)
    }

    async fn run_once(
        &mut self,
        databases: &Databases,
        admitted: &Admitted<'_>,
        mut request: SqlRequest,
        cursor: Cursor,
    ) -> Result<Answer> {
        let look_up = cursor.look_up();
        let mut found =
            databases.send(admitted, self.target, &self.rights, self.forward, look_up).await?;
        let Some(db) = found.db.filter(|_| self.rights.access != Access::ReadOnly) else {
            return self.run_whole(databases, admitted, request, &Unnoted::default()).await;
        };
        self.rights.db = Some(db);
        let stored = Stored::read(found.reply.results.remove(0))?;
        cursor.claim(&databases.router, db, &stored).await?;
        let may_roll_back = databases.router.net().own_version().bound_to.is_none_or(|it| it.0 < 3);
        let unnoted = stored.unnoted(&request, may_roll_back);
        let trimmed = cursor.trim(&mut request, db, stored, may_roll_back)?;
        let mut answer = self.run_whole(databases, admitted, request, &unnoted).await?;
        trimmed.restore(&mut answer.reply.results).map(|()| answer)
    }

    async fn run_whole(
        &self,
        databases: &Databases,
        admitted: &Admitted<'_>,
        mut request: SqlRequest,
        unnoted: &Unnoted,
    ) -> Result<Answer> {
        let run = |it| databases.run(admitted, self.target, &self.rights, self.forward, it);
        let Some(push) = Push::rewrite(&mut request, unnoted)? else { return run(request).await };
        loop {
            let mut answer = Box::pin(run(request.clone())).await?;
            if !Push::take_default(&mut request, &answer.reply.results) {
                push.restore(&mut answer.reply.results);
                return Ok(answer);
            }
        }
    }
}
