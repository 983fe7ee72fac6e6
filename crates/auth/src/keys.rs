//! The secrets in a cluster's `keys` folder.
//!
//! `token-N.pem` files are Ed25519 keys in PKCS #8. The highest N signs, and all of them verify.
//! `baton.key` is 32 random bytes. A file appears whole or not at all, and only its owner can
//! read it.

use base64::prelude::*;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Validation};
use ring::rand::SystemRandom;
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde::de::DeserializeOwned;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use tidewater_net::{FileKind, write_file};

const BATON_FILE: &str = "baton.key";
const PEM_LABEL: &str = "PRIVATE KEY";

#[derive(Clone)]
pub(crate) struct TokenKey {
    path: PathBuf,
    /// Comes from the public key, so that two clusters' first keys can be told apart.
    pub id: String,
    pub signing: EncodingKey,
    pub verifying: DecodingKey,
}

impl TokenKey {
    /// `None` unless this key has signed them.
    pub fn claims_of<T: DeserializeOwned>(&self, signed: &str) -> Option<T> {
        let mut validation = Validation::new(Algorithm::EdDSA);
        validation.required_spec_claims.clear();
        validation.validate_exp = false;
        Some(jsonwebtoken::decode(signed, &self.verifying, &validation).ok()?.claims)
    }
}

/// Makes whichever of the token and baton keys are missing.
pub fn generate_keys(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    if !folder.join(BATON_FILE).exists() {
        let secret = ring::rand::generate::<[u8; 32]>(&SystemRandom::new()).map_err(no_entropy)?;
        write_file(&folder.join(BATON_FILE), secret.expose(), FileKind::NewSecret)?;
    }
    if token_files(folder)?.is_empty() {
        rotate_keys(folder)?;
    }
    Ok(())
}

/// Adds a key, which signs from now on, and returns its file. Older tokens stay valid.
pub fn rotate_keys(folder: &Path) -> io::Result<PathBuf> {
    let number = token_files(folder)?.last().map_or(1, |(number, _)| number + 1);
    let key = Ed25519KeyPair::generate_pkcs8(&SystemRandom::new()).map_err(no_entropy)?;
    let text = pem::encode(&pem::Pem::new(PEM_LABEL, key.as_ref()));
    let path = folder.join(format!("token-{number}.pem"));
    write_file(&path, text, FileKind::NewSecret).map(|()| path)
}

/// Deletes every key but the newest, which voids the tokens that they signed.
/// It deletes none if the newest is unusable.
pub fn retire_old_keys(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut old: Vec<_> = token_files(folder)?.into_iter().map(|(_, path)| path).collect();
    old.pop().map(|newest| read_token_key(&newest)).transpose()?;
    old.iter().try_for_each(fs::remove_file)?;
    File::open(folder)?.sync_all()?;
    Ok(old)
}

/// The secret that signs batons. It opens nothing by itself, so it outlives rotations.
pub fn baton_key(folder: &Path) -> io::Result<[u8; 32]> {
    let path = folder.join(BATON_FILE);
    let bytes = fs::read(&path).map_err(|error| unusable(&path, error))?;
    bytes.try_into().map_err(|_| unusable(&path, "it is not 32 bytes long"))
}

/// Oldest first, and never empty.
pub(crate) fn read_token_keys(folder: &Path) -> io::Result<Vec<TokenKey>> {
    let files = token_files(folder)?;
    if files.is_empty() {
        return Err(unusable(folder, "it has no token-N.pem"));
    }
    files.iter().map(|(_, path)| read_token_key(path)).collect()
}

/// For a running node. A file that can't be read, as in the middle of a copy, stands for the key
/// that it had. A key whose file is gone is dropped, whatever is wrong with the others.
pub(crate) fn reread_token_keys(folder: &Path, before: &[TokenKey]) -> Vec<TokenKey> {
    let warn = |error: io::Error| tracing::warn!(%error, "a token key can't be read");
    let Ok(files) = token_files(folder).map_err(warn) else { return before.to_vec() };
    let read = |(_, path): &(u64, PathBuf)| {
        let earlier = || before.iter().find(|key| key.path == *path).cloned();
        read_token_key(path).map_err(warn).ok().or_else(earlier)
    };
    files.iter().filter_map(read).collect()
}

fn read_token_key(path: &Path) -> io::Result<TokenKey> {
    let text = fs::read(path).map_err(|error| unusable(path, error))?;
    // The parsers' own messages may quote the secret.
    let malformed = || unusable(path, "it is not an Ed25519 key in PKCS #8 PEM");
    let der = pem::parse(text).map_err(|_| malformed())?.into_contents();
    let pair = Ed25519KeyPair::from_pkcs8_maybe_unchecked(&der).map_err(|_| malformed())?;
    let public = pair.public_key().as_ref();
    Ok(TokenKey {
        path: path.into(),
        id: BASE64_URL_SAFE_NO_PAD.encode(&public[..6]),
        signing: EncodingKey::from_ed_der(&der),
        verifying: DecodingKey::from_ed_der(public),
    })
}

fn token_files(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).map_err(|error| unusable(folder, error))? {
        let path = entry?.path();
        let name = path.file_name().and_then(|name| name.to_str());
        let number =
            name.and_then(|n| n.strip_prefix("token-")?.strip_suffix(".pem")?.parse().ok());
        files.extend(number.map(|number| (number, path)));
    }
    files.sort();
    Ok(files)
}

fn unusable(path: &Path, cause: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!(
        "can't read keys from {}: {cause}. Copy the folder that `tidewater init` wrote",
        path.display()
    ))
}

fn no_entropy(_: ring::error::Unspecified) -> io::Error {
    io::Error::other("the system gave no random bytes")
}
