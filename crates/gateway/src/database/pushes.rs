//! The Hrana requests by which Turso's sync clients push their changes.

use super::http::Call;
use super::{Answer, Databases};
use crate::admission::Admitted;
use tidewater_model::Result;
use tidewater_model::sql::{Access, SqlRequest};
use tidewater_sync::{Cursor, CursorRead, Push, Stored, advise};

impl Call<'_> {
    /// Runs any request. Only a sync client's is changed on the way.
    pub(super) async fn run(
        &mut self,
        databases: &Databases,
        admitted: &Admitted<'_>,
        mut request: SqlRequest,
    ) -> Result<Answer> {
        if let Some(cursor) = Cursor::of(&request) {
            let pushed = Box::pin(self.run_once(databases, admitted, request, cursor));
            return pushed.await.map_err(advise);
        }
        let read = CursorRead::rewrite(&mut request);
        let answer = self.run_whole(databases, admitted, request).await;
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
            return self.run_whole(databases, admitted, request).await;
        };
        self.rights.db = Some(db);
        let stored = Stored::read(found.reply.results.remove(0))?;
        if stored.is_of_a_new_file() {
            cursor.claim(&databases.router, db).await?;
        }
        let trimmed = cursor.trim(&mut request, db, stored)?;
        let mut answer = self.run_whole(databases, admitted, request).await?;
        trimmed.restore(&mut answer.reply.results).map(|()| answer)
    }

    async fn run_whole(
        &self,
        databases: &Databases,
        admitted: &Admitted<'_>,
        mut request: SqlRequest,
    ) -> Result<Answer> {
        let push = Push::rewrite(&mut request);
        let mut answer =
            databases.run(admitted, self.target, &self.rights, self.forward, request).await?;
        if let Some(push) = push {
            push.restore(&mut answer.reply.results);
        }
        Ok(answer)
    }
}
