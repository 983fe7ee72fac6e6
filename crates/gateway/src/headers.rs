//! The headers that a request to a database may have, whichever parser has read them.

use hyper::HeaderMap;

const FIELDS: usize = 10;

/// Of a header that is given twice, the first counts.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Headers<'a> {
    pub host: Option<&'a [u8]>,
    /// The host, scheme and start of the path that a proxy says its client used.
    pub first_host: Option<&'a [u8]>,
    pub first_scheme: Option<&'a [u8]>,
    pub first_prefix: Option<&'a [u8]>,
    pub origin: Option<&'a [u8]>,
    pub authorization: Option<&'a [u8]>,
    pub schema: Option<&'a [u8]>,
    pub forward: Option<&'a [u8]>,
    pub idempotency_key: Option<&'a [u8]>,
    /// The name and version that libSQL's Rust library, and so its Python client, gives itself.
    pub client: Option<&'a [u8]>,
}

impl<'a> Headers<'a> {
    pub fn note(&mut self, name: &str, value: &'a [u8]) {
        // HTTP/2's libraries send `authorization` whole with every request, and other headers once.
        let is_alias = name.eq_ignore_ascii_case("tidewater-authorization");
        let name = if is_alias { "authorization" } else { name };
        if let Some((_, field)) =
            self.fields().into_iter().find(|it| it.0.eq_ignore_ascii_case(name))
        {
            field.get_or_insert(value);
        }
    }

    #[inline(always)]
    fn fields(&mut self) -> [(&'static str, &mut Option<&'a [u8]>); FIELDS] {
        [
            ("host", &mut self.host),
            ("x-forwarded-host", &mut self.first_host),
            ("x-forwarded-proto", &mut self.first_scheme),
            ("x-forwarded-prefix", &mut self.first_prefix),
            ("origin", &mut self.origin),
            ("authorization", &mut self.authorization),
            ("tidewater-schema", &mut self.schema),
            ("tidewater-forward", &mut self.forward),
            ("idempotency-key", &mut self.idempotency_key),
            ("x-libsql-client-version", &mut self.client),
        ]
    }

    /// Only those that say where the request was sent.
    pub fn of_address(&self) -> Self {
        let Self { host, first_host, first_scheme, first_prefix, .. } = *self;
        Self { host, first_host, first_scheme, first_prefix, ..Self::default() }
    }

    pub fn bearer(&self) -> Option<&'a str> {
        let (scheme, token) = str::from_utf8(self.authorization?).ok()?.split_once(' ')?;
        scheme.eq_ignore_ascii_case("bearer").then(|| token.trim_ascii())
    }
}

impl<'a> From<&'a HeaderMap> for Headers<'a> {
    fn from(map: &'a HeaderMap) -> Self {
        let mut headers = Self::default();
        map.iter().for_each(|(name, value)| headers.note(name.as_str(), value.as_bytes()));
        headers
    }
}

/// A copy of a request's path and headers, which outlives the buffer that they came in.
pub struct KeptHead {
    pub path: String,
    values: [Option<Box<[u8]>>; FIELDS],
}

impl KeptHead {
    pub fn new(path: &str, headers: &Headers<'_>) -> Box<Self> {
        let values = { *headers }.fields().map(|(_, value)| value.map(Box::from));
        Box::new(Self { path: path.into(), values })
    }

    pub fn headers(&self) -> Headers<'_> {
        let mut headers = Headers::default();
        for ((_, field), value) in headers.fields().into_iter().zip(&self.values) {
            *field = value.as_deref();
        }
        headers
    }
}
