//! Decides who answers a request. None of its body is kept until its token is checked.

use crate::access::WithoutLease;
use crate::admission::{Admission, NO_DATABASE};
use crate::audit::{Audit, Audited};
use crate::body::RequestBody;
use crate::database::{Begun, Databases, Posted, Reply, Whole};
use crate::front::Entrance;
use crate::headers::Headers;
use crate::proxy::Proxy;
use crate::seats::Seat;
use crate::top::Top;
use crate::{access, origin, respond};
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::DefaultBodyLimit;
use axum::response::Response;
use futures::{StreamExt, stream};
use hyper::{Method, Request};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_auth::{Authority, MayBeRevoked, Recalled};
use tidewater_catalog::Router;
use tidewater_model::config::Role;
use tidewater_model::limits::REQUEST_BYTES;
use tidewater_model::{Code, Result};
use tidewater_net::Net;
use tokio::sync::oneshot;
use tower::ServiceExt;

pub struct Door {
    is_dev: bool,
    lease: Duration,
    /// How long a connection may wait for its next request.
    pub idle_time: Duration,
    /// The way to this node's loop, if it is an edge.
    pub entrance: Option<Entrance>,
    authority: Authority,
    audit: Audit,
    admission: Arc<Admission>,
    pub databases: Arc<Databases>,
    /// Lake nodes have the lake's routes themselves.
    proxy: Option<Proxy>,
    routes: axum::Router,
}

impl Door {
    pub fn new(
        net: Net,
        router: Router,
        authority: Authority,
        audit: Audit,
        routes: axum::Router,
        entrance: Option<Entrance>,
    ) -> io::Result<Self> {
        let admission = Admission::new();
        let top = Top::start(net.clone());
        let routes = routes.merge(top.routes());
        let is_edge = net.my_config().role == Role::Edge;
        Ok(Self {
            is_dev: net.config().dev.is_some(),
            lease: net.config().lease,
            idle_time: Duration::from_secs(net.config().client_idle_seconds.get().into()),
            entrance,
            databases: Arc::new(Databases::new(
                router,
                authority.clone(),
                audit.clone(),
                admission.clone(),
                top,
            )?),
            proxy: is_edge.then(|| Proxy::new(net)),
            routes: routes.layer(DefaultBodyLimit::max(REQUEST_BYTES)),
            authority,
            audit,
            admission,
        })
    }

    pub async fn answer(&self, request: Request<RequestBody>, seat: Arc<Seat>) -> Response {
        let is_for_database = request.uri().path().trim_start_matches('/').starts_with("db/");
        let is_direct = request.uri().path() == tidewater_direct::PATH;
        let is_cross_origin = (is_for_database || is_direct)
            && self.authority.needs_tokens()
            && origin::is_from_page(request.headers());
        if self.is_dev {
            let mut headers = Headers::from(request.headers());
            headers.origin.take_if(|_| is_cross_origin);
            if let Err(error) = origin::check_local(&headers) {
                return respond::error(&error);
            }
        }
        if is_direct {
            let upgraded = crate::front::upgrade(self.entrance.clone(), request, seat);
            return upgraded.unwrap_or_else(|error| respond::error(&error));
        }
        if access::is_stream(request.uri().path()) {
            let answer = Box::pin(self.answer_stream(request, seat)).await;
            return answer.unwrap_or_else(|error| respond::error(&error));
        }
        if !is_for_database {
            let is_iceberg = request.uri().path().starts_with("/iceberg/v1/");
            let refuse = if is_iceberg { respond::iceberg_error } else { respond::error };
            let answer = Box::pin(self.answer_route(request)).await;
            return answer.unwrap_or_else(|error| refuse(&error));
        }
        if is_cross_origin && request.method() == Method::OPTIONS {
            return origin::preflight();
        }
        let answer = self.databases.answer(request, seat).await;
        let mut response = answer.unwrap_or_else(|error| respond::error(&error));
        if is_cross_origin {
            origin::allow_any(response.headers_mut());
        }
        response
    }

    /// For a `POST` to a database that comes from no web page.
    pub async fn answer_plain(
        &self,
        path: &str,
        headers: &Headers<'_>,
        body: &[u8],
    ) -> Result<Reply> {
        self.check_host(headers)?;
        self.databases.post(path, headers, Posted::Whole(Whole::Json(body))).await
    }

    /// The same for the loop, which can't wait. `recalled` is what it keeps of the request's token.
    pub fn begin(
        &self,
        path: &str,
        headers: &Headers<'_>,
        recalled: &mut Recalled,
        body: Whole<'_>,
        now: Instant,
    ) -> Begun {
        match self.check_host(headers) {
            Ok(()) => self.databases.begin(path, headers, recalled, body, now),
            Err(error) => Begun::Replied(Err(error)),
        }
    }

    fn check_host(&self, headers: &Headers<'_>) -> Result<()> {
        if self.is_dev { origin::check_local(headers) } else { Ok(()) }
    }

    async fn answer_stream(
        &self,
        request: Request<RequestBody>,
        seat: Arc<Seat>,
    ) -> Result<Response> {
        let token = Headers::from(request.headers()).bearer().map(String::from);
        let response = self.answer_route(request).await?;
        if !response.status().is_success() {
            return Ok(response);
        }
        Ok(self.databases.streams.admit(token.as_deref(), seat)?.serve(response.into_body()))
    }

    /// An edge that has just started is about to get one.
    async fn wait_for_lease(&self) -> Result<()> {
        const LOOKS: (Duration, usize) = (Duration::from_millis(50), 40);
        for _ in 0..LOOKS.1 {
            tokio::time::sleep(LOOKS.0).await;
            if !self.authority.lacks_edge_lease() {
                return Ok(());
            }
        }
        Err(Code::Unavailable.error(
            "this edge has reached neither the lake nor the catalog within its lease, so it can't \
             tell which tokens are revoked: use another node. For its status or metrics, sign a new \
             token with `tidewater token create --admin --keys FOLDER`",
        ))
    }

    async fn answer_route(&self, mut request: Request<RequestBody>) -> Result<Response> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let need = access::need(&method, uri.path());
        if uri.path() == "/ready" {
            self.authority.check_has_revocations()?;
        }
        let mut _turn = None;
        if let Some(check) = need {
            let grant = self.authority.verify(access::token(uri.path(), request.headers()))?;
            check(&grant)?;
            if self.authority.lacks_edge_lease() {
                let is_new = self.authority.now().since(grant.issued_at) < self.lease;
                match access::without_lease(uri.path()) {
                    WithoutLease::PassedOn => {}
                    WithoutLease::NewToken | WithoutLease::NewTokenOrProof if is_new => {}
                    WithoutLease::NewTokenOrProof => {
                        _ = request.extensions_mut().insert(MayBeRevoked)
                    }
                    WithoutLease::NewToken | WithoutLease::Refused => {
                        self.wait_for_lease().await?;
                        self.authority.verify(access::token(uri.path(), request.headers()))?;
                    }
                }
            }
            request.extensions_mut().insert(grant);
            _turn = Some(self.admission.admit_call()?);
        }
        if let Some(proxy) = self.proxy.as_ref().filter(|_| access::is_for_lake(uri.path())) {
            let (head, mut body) = request.into_parts();
            let mut held = self.admission.hold(NO_DATABASE);
            return proxy.forward(head, body.read(&mut held).await?).await;
        }
        let route = async |request: Request<Body>| {
            let Ok(response) = self.routes.clone().oneshot(request).await;
            respond::with_json_errors(response, &method, uri.path()).await
        };
        // The token may have been revoked by the time that its body has come.
        let token = need.map(|_| access::token(uri.path(), request.headers()).map(String::from));
        let authority = self.authority.clone();
        let verify_again =
            move || token.map_or(Ok(()), |it| authority.verify(it.as_deref()).map(drop));
        let Some(audited) = Audited::of(&request) else {
            // A route takes any error of its body for a bad body.
            let (refuse, mut refusal) = oneshot::channel();
            let check = || verify_again().inspect_err(|error| drop(refuse.send(error.clone())));
            let response = route(request.map(|body| ending_with(check, body))).await;
            return refusal.try_recv().map_or(response, Err);
        };
        let ((head, mut body), mut held) = (request.into_parts(), self.admission.hold(NO_DATABASE));
        let body = body.read(&mut held).await?;
        verify_again()?;
        audited.run(&self.audit, &body, route(Request::from_parts(head, body.clone().into()))).await
    }
}

/// A body whose end is an error unless `check` passes then.
fn ending_with(check: impl FnOnce() -> Result<()> + Send + 'static, body: RequestBody) -> Body {
    let body = Body::new(body);
    if body.is_end_stream() {
        return body;
    }
    let end = stream::once(async { check().map(|()| Bytes::new()).map_err(axum::Error::new) });
    Body::from_stream(body.into_data_stream().chain(end))
}
