//! Admits a client: TLS, then its token, then the settings that it asked for.

use super::connection::{Connection, Login};
use super::{duckdb, failure, jdbc, settings};
use crate::sql::AppAt;
use async_trait::async_trait;
use futures::{Sink, SinkExt};
use pgwire::api::auth::*;
use pgwire::api::{ClientInfo, PgWireConnectionState};
use pgwire::api::{PidSecretKeyGenerator, RandomPidSecretKeyGenerator};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::startup::Authentication;
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage};
use std::fmt::Debug;
use tidewater_model::Code;

#[async_trait]
impl StartupHandler for Connection {
    async fn on_startup<C>(
        &self,
        client: &mut C,
        message: PgWireFrontendMessage,
    ) -> PgWireResult<()>
    where
        C: ClientInfo + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        if self.server.needs_tls && !client.is_secure() {
            return Err(failure(Code::Unauthorized.error("this port needs TLS: set sslmode")));
        }
        let token = match message {
            PgWireFrontendMessage::Startup(startup) => {
                protocol_negotiation(client, &startup).await?;
                save_startup_parameters_to_metadata(client, &startup);
                if self.server.authority.needs_tokens() {
                    client.set_state(PgWireConnectionState::AuthenticationInProgress);
                    let ask =
                        PgWireBackendMessage::Authentication(Authentication::CleartextPassword);
                    return Ok(client.send(ask).await?);
                }
                None
            }
            PgWireFrontendMessage::PasswordMessageFamily(it) => Some(it.into_password()?.password),
            _ => return Err(failure(Code::Unauthorized.error("send a token as the password"))),
        };

        let parameter = |name: &str| client.metadata().get(name).cloned();
        let app = parameter("database").or(parameter("user")).unwrap_or_default();
        let grant = self.server.authority.verify(token.as_deref());
        grant.and_then(|grant| grant.check_lake(&app)).map_err(failure)?;
        AppAt::resolve(self.server.engine.reader(), &app, None).await.map_err(failure)?;
        self.settings.lock().start(client.metadata()).map_err(failure)?;
        if let Some(moment) = self.settings.lock().moment() {
            self.generations.moment.get_or_init(|| moment);
        }

        let (pid, secret) = RandomPidSecretKeyGenerator::default().generate(client);
        client.set_pid_and_secret_key(pid, secret.clone());
        let (cancel, _registered) = self.server.cancels.register(pid, secret);
        *self.signs.lock() = duckdb::Signs::of_greeting(client.metadata());
        let is_jdbc = jdbc::is_its_greeting(client.metadata());
        self.login.get_or_init(|| Login { app, token, is_jdbc, cancel, _registered });

        let mut parameters = DefaultServerParameterProvider::default();
        parameters.server_version = settings::SERVER_VERSION.into();
        parameters.time_zone = "UTC".into();
        parameters.client_encoding = Some("UTF8".into());
        parameters.default_transaction_read_only = true;
        let shown = |name| self.settings.lock().show(name).ok();
        parameters.application_name = shown("application_name");
        parameters.date_style = shown("datestyle").unwrap_or_default();
        parameters.is_superuser = false;
        finish_authentication(client, &parameters).await
    }
}
