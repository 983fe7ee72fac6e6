//! The cluster's certificates, and the TLS settings made from them.
//!
//! The keys folder holds the cluster's authority (`ca.pem`, and `ca.key` where certificates are
//! issued) and a certificate for each node (`node-ID.pem`, `node-ID.key`), which names its id and
//! its host. Clients are shown `public.pem` and `public.key` instead if the operator adds them.

use crate::{FileKind, write_file};
use rcgen::{CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rustls::client::{WebPkiServerVerifier, danger::ServerCertVerifier};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier, danger::ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore, ServerConfig, crypto::CryptoProvider};
use std::{io, path::Path, sync::Arc};
use tidewater_model::NodeId;
use tidewater_model::config::ClusterConfig;

pub const AUTHORITY_FILE: &str = "ca.pem";

/// There are several while one replaces another.
pub type Authorities = Arc<[CertificateDer<'static>]>;

/// A node's own certificate and the cluster's authorities, as they were at one time.
#[derive(Debug)]
pub(crate) struct NodeTls {
    pub certified: Arc<CertifiedKey>,
    pub authorities: Authorities,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

impl NodeTls {
    pub fn load(keys: &Path, me: NodeId) -> io::Result<Self> {
        let authorities: Arc<[_]> = read_certificates(keys, AUTHORITY_FILE)?.into();
        let certified = certified(keys, &format!("node-{me}"))?;
        let shown = Arc::new(SingleCertAndKey::from(certified.clone()));
        let server = server_builder()
            .with_client_cert_verifier(verifier_of_callers(&authorities)?)
            .with_cert_resolver(shown.clone());
        let client = client_builder()
            .with_root_certificates(roots(&authorities))
            .with_client_cert_resolver(shown);
        Ok(Self { certified, authorities, client: client.into(), server: server.into() })
    }

    /// Fails if a peer with the same authorities would refuse it, at either end of a connection.
    pub fn check(&self, me: NodeId) -> io::Result<()> {
        let (own, rest) = self.certified.cert.split_first().expect("its key was found in it");
        let of_callees =
            WebPkiServerVerifier::builder_with_provider(roots(&self.authorities), provider());
        let (of_callees, now) = (of_callees.build().map_err(io::Error::other)?, UnixTime::now());
        (verifier_of_callers(&self.authorities)?.verify_client_cert(own, rest, now))
            .and_then(|_| of_callees.verify_server_cert(own, rest, &identity(me), &[], now))
            .map(drop)
            .map_err(io::Error::other)
    }
}

fn verifier_of_callers(
    authorities: &[CertificateDer<'_>],
) -> io::Result<Arc<dyn ClientCertVerifier>> {
    let builder = WebPkiClientVerifier::builder_with_provider(roots(authorities), provider());
    builder.build().map_err(io::Error::other)
}

/// The name under which a node's certificate proves its id.
pub fn identity(node: NodeId) -> ServerName<'static> {
    format!("node-{node}.tidewater.internal").try_into().expect("a valid DNS name")
}

pub(crate) fn names(certificate: &CertificateDer<'_>, node: NodeId) -> bool {
    ParsedCertificate::try_from(certificate)
        .is_ok_and(|parsed| rustls::client::verify_server_name(&parsed, &identity(node)).is_ok())
}

/// For a client of a cluster whose authorities are in this file.
pub fn trusting(authority: &Path) -> io::Result<Arc<ClientConfig>> {
    let read = CertificateDer::pem_file_iter(authority).and_then(Iterator::collect);
    let authorities: Vec<_> = read.map_err(io::Error::other)?;
    Ok(Arc::new(client_builder().with_root_certificates(roots(&authorities)).with_no_client_auth()))
}

/// Makes the authority, and a certificate for each node, where they don't exist yet.
pub fn issue_missing(config: &ClusterConfig) -> io::Result<()> {
    let keys = &config.keys;
    std::fs::create_dir_all(keys)?;
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "Tidewater cluster authority");
    authority.is_ca = IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    authority.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
    if !keys.join(AUTHORITY_FILE).exists() {
        let key = new_key()?;
        write_pair(keys, "ca", &authority.self_signed(&key).map_err(io::Error::other)?, &key)?;
    }
    let key =
        std::fs::read_to_string(keys.join("ca.key")).map_err(|e| missing(keys, "ca.key", e))?;
    let issuer = Issuer::new(authority, KeyPair::from_pem(&key).map_err(io::Error::other)?);
    for node in &config.nodes {
        let name = format!("node-{}", node.id);
        if keys.join(format!("{name}.pem")).exists() {
            continue;
        }
        let names = [identity(node.id).to_str().into_owned(), node.host.clone()];
        let mut params = CertificateParams::new(names).map_err(io::Error::other)?;
        params.distinguished_name.push(DnType::CommonName, &node.name);
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        write_pair(keys, &name, &params.signed_by(&key, &issuer).map_err(io::Error::other)?, &key)?;
    }
    Ok(())
}

/// The highest id that a certificate in the keys folder was issued for.
pub fn last_certified(keys: &Path) -> io::Result<NodeId> {
    let id_in = |name: &str| name.strip_prefix("node-")?.strip_suffix(".pem")?.parse().ok();
    let mut last = 0;
    for entry in keys.is_dir().then(|| keys.read_dir()).transpose()?.into_iter().flatten() {
        last = last.max(entry?.file_name().to_str().and_then(id_in).unwrap_or(0));
    }
    Ok(NodeId(last))
}

/// With the library's default, P-384, each handshake holds an edge's thread for a millisecond.
fn new_key() -> io::Result<KeyPair> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)
}

fn write_pair(
    keys: &Path,
    name: &str,
    certificate: &rcgen::Certificate,
    key: &KeyPair,
) -> io::Result<()> {
    write_file(&keys.join(format!("{name}.key")), key.serialize_pem(), FileKind::Secret)?;
    write_file(&keys.join(format!("{name}.pem")), certificate.pem(), FileKind::Public)
}

/// Fails unless the key is the certificate's.
pub(crate) fn certified(keys: &Path, name: &str) -> io::Result<Arc<CertifiedKey>> {
    let (chain, file) = (read_certificates(keys, &format!("{name}.pem"))?, format!("{name}.key"));
    let key =
        PrivateKeyDer::from_pem_file(keys.join(&file)).map_err(|e| missing(keys, &file, e))?;
    CertifiedKey::from_der(chain, key, &provider()).map(Arc::new).map_err(io::Error::other)
}

fn read_certificates(keys: &Path, file: &str) -> io::Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(keys.join(file))
        .and_then(Iterator::collect)
        .map_err(|error| missing(keys, file, error))
}

fn roots(authorities: &[CertificateDer<'_>]) -> Arc<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities.iter().cloned());
    Arc::new(roots)
}

fn missing(keys: &Path, file: &str, error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!(
        "can't read {}: {error}. `tidewater init` makes a cluster's keys",
        keys.join(file).display()
    ))
}

#[expect(
    deprecated,
    reason = "the S3 and HTTP clients already link ring, and one provider is enough"
)]
pub fn provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::ring::default_provider();
    // A server that has P-384 picks it whatever the client would prefer. That costs most of a
    // millisecond, and a round trip more for a client that sent a share of X25519 or P-256.
    provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    Arc::new(provider)
}

fn client_builder() -> rustls::ConfigBuilder<ClientConfig, rustls::WantsVerifier> {
    ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
}

pub(crate) fn server_builder() -> rustls::ConfigBuilder<ServerConfig, rustls::WantsVerifier> {
    ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
}
