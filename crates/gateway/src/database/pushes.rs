//! The Hrana requests by which Turso's sync clients push their changes.

use super::http::Call;
use super::target::Target;
use super::{Answer, Databases};
use crate::admission::Admitted;
use tidewater_model::sql::{Access, SqlRequest};
use tidewater_model::{Code, Result};
use tidewater_sync::{Cursor, CursorRead, Push, Pusher, Stored, advise, refuse_other_frames};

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
        let answer = self.run_whole(databases, admitted, request, &Pusher::default()).await;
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
        let writable = found.db.filter(|_| self.rights.access != Access::ReadOnly);
        self.rights.db = writable.or(self.rights.db);
        let stored = writable.map(|_| Stored::read(found.reply.results.remove(0)));
        let mut stored = stored.transpose()?.unwrap_or_default();
        if let Some(idle) =
            cursor.trim_if_idle(&mut request, (writable, &stored), self.target.version)
        {
            let mut answer = self.run_whole(databases, admitted, request, &idle.file).await?;
            return idle.restore(&mut answer.reply.results).map(|()| answer);
        }
        let Some(db) = writable else {
            return self.run_whole(databases, admitted, request, &Pusher::default()).await;
        };
        cursor.claim(&databases.router, db, &stored).await?;
        let may_roll_back = tidewater_sync::may_roll_back(&databases.router);
        if let Some(look) = cursor.look_back(&request, db, &stored) {
            let mut found =
                databases.send(admitted, self.target, &self.rights, self.forward, look).await?;
            stored.read_aside(found.reply.results.remove(0))?;
        }
        let url = (&*self.target.name, self.target.version);
        let trimmed =
            match cursor.needs_origin(&databases.router, &request, (db, &stored), url).await? {
                true => cursor.ask_for_origin(&mut request, db, stored),
                false => cursor.trim(&mut request, db, stored, may_roll_back)?,
            };
        let mut answer = self.run_whole(databases, admitted, request, &trimmed.file).await?;
        trimmed.restore(&mut answer.reply.results).map(|()| answer)
    }

    async fn run_whole(
        &self,
        databases: &Databases,
        admitted: &Admitted<'_>,
        mut request: SqlRequest,
        file: &Pusher,
    ) -> Result<Answer> {
        let Some(push) = Push::rewrite(&mut request, file)? else {
            return databases.run(admitted, self.target, &self.rights, self.forward, request).await;
        };
        // Its names are those of the file's version, which another may have given to other columns.
        let mut target =
            Target { version: file.version().or(self.target.version), ..self.target.clone() };
        loop {
            let run = databases.run(admitted, &target, &self.rights, self.forward, request.clone());
            let answer = Box::pin(run).await;
            if target.version != self.target.version && is_unfit(&answer) {
                if let Some(former) = target.version
                    && answer.is_err_and(|it| it.code == Code::VersionRetired)
                {
                    let (router, Target { name, version, .. }) = (&databases.router, self.target);
                    Box::pin(push.names.check(router, name, former, *version)).await?;
                }
                target.version = self.target.version;
                continue;
            }
            let mut answer = answer?;
            if !Push::take_default(&mut request, &answer.reply.results) {
                push.restore(&mut answer.reply.results);
                return Ok(answer);
            }
        }
    }
}

/// Whether the push failed as its version is no longer served, or lacks what the client has added.
fn is_unfit(answer: &Result<Answer>) -> bool {
    match answer {
        Ok(answer) => Push::lacks_a_name(&answer.reply.results),
        Err(error) => matches!(
            error.code,
            Code::VersionRetired | Code::NotFound | Code::BadRequest | Code::SchemaLocked
        ),
    }
}
