//! Orders a database's tokens and their revocations.
//!
//! A database has a cut-off, which every revocation raises. A token names the cut-off that
//! stood when it was made, and is void once that is higher. So the order is that of a log, and no
//! clock's. A revocation reaches the catalog and the home before it returns, so either can be asked.

use crate::{Router, Sql, Timeouts};
use std::time::Duration;
use tidewater_model::home::{GroupCall, GroupReply, TokenTerms};
use tidewater_model::{Code, Result, Timestamp};

/// Outlasts an election. After that, the catalog is the better hope.
const AT_HOME: Timeouts = Timeouts { find: Duration::from_secs(2), answer: Duration::from_secs(3) };

impl Router {
    /// The catalog answers for a database that is deleted or whose home is down, as its past can be read.
    pub async fn token_terms(&self, name: &str) -> Result<TokenTerms> {
        if let Ok(terms) = self.token_terms_at_home(name).await {
            return Ok(terms);
        }
        let newest = self.incarnations(name).await?[0];
        let app = Sql::new("SELECT app FROM databases WHERE id = ?").bind(newest.db);
        let catalog = self.catalog();
        let (app, now) = futures::try_join!(catalog.read(app, |row| row.get()), catalog.now())?;
        Ok(TokenTerms { db: newest.db, app: app[0], cut_off: newest.tokens_revoked_before, now })
    }

    /// Within the home's region, this needs nothing outside it.
    pub async fn token_terms_at_home(&self, name: &str) -> Result<TokenTerms> {
        let was_cached = self.0.names.get(name).is_some();
        match self.ask_for_terms(name).await {
            Err(error) if error.code == Code::NotFound && was_cached => {
                self.forget(name);
                self.ask_for_terms(name).await
            }
            terms => terms,
        }
    }

    async fn ask_for_terms(&self, name: &str) -> Result<TokenTerms> {
        let mut home = match self.0.names.get(name) {
            Some(home) => home,
            None => self.find_expected(name, None).await?,
        };
        let (first, call) = (home.group(), GroupCall::TokenTerms(home.db));
        let mut reply = self.call_home(&mut home, call, AT_HOME).await;
        // It may have moved into this region since, from a group that is now out of reach.
        if reply.is_err()
            && let Some(nearby) =
                self.find_nearby(name).await?.filter(|it| it.group() != home.group())
        {
            let call = GroupCall::TokenTerms(nearby.db);
            home = nearby;
            reply = self.call_home(&mut home, call, AT_HOME).await;
        }
        let (GroupReply::TokenTerms(terms), _) = reply? else {
            unreachable!("it is answered with terms")
        };
        if home.group() != first {
            self.remember(name, home);
        }
        Ok(terms)
    }

    /// Raises the catalog's cut-off for every database that has had the name, to `least` or higher.
    pub async fn raise_cut_off(&self, name: &str, least: Timestamp) -> Result<Timestamp> {
        let raise = Sql::new(
            "WITH next AS MATERIALIZED (
                SELECT max(?1, max(tokens_revoked_before) + 1) AS cut_off FROM databases WHERE name = ?2)
             UPDATE databases SET tokens_revoked_before = next.cut_off FROM next WHERE name = ?2
             RETURNING tokens_revoked_before",
        );
        let [mut raised] = self.catalog().write([raise.bind(least).bind(name)]).await?;
        Ok(raised.first_mut().map_or(least, |row| row.get()))
    }

    pub async fn raise_cut_off_at_home(&self, name: &str, before: Timestamp) -> Result<()> {
        let at_home = async {
            let mut home = self.find_fresh(name).await?;
            let call = GroupCall::RevokeTokens { db: home.db, before };
            self.call_home(&mut home, call, Timeouts::COMMIT).await
        };
        match at_home.await {
            Err(error) if error.code != Code::NotFound => Err(error),
            _ => Ok(()),
        }
    }
}
