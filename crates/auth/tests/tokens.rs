//! Tokens from issue to refusal.

use base64::prelude::*;
use proptest::prelude::*;
use serde_json::json;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;
use tempfile::TempDir;
use tidewater_auth::{
    Authority, Grant, Life, Revocation, Scope, check_vouch, generate_keys, retire_old_keys,
    rotate_keys, sign_vouch,
};
use tidewater_model::sql::Access;
use tidewater_model::{AppId, Code, DbId, Timestamp};

fn cluster() -> (TempDir, Authority) {
    let keys = TempDir::new().unwrap();
    generate_keys(keys.path()).unwrap();
    let authority = Authority::from_folder(keys.path()).unwrap();
    (keys, authority)
}

fn acme(read_only: bool) -> Scope {
    Scope::Database { db: DbId(7), name: "acme".into(), read_only, history: false }
}

fn refuses(authority: &Authority, token: &str) -> bool {
    authority.verify(Some(token)).is_err_and(|error| error.code == Code::Unauthorized)
}

#[test]
fn a_token_gives_its_scope_and_nothing_else() {
    let (_keys, authority) = cluster();
    let grant =
        |scope| authority.verify(Some(&authority.issue(scope, Life::default().0).0)).unwrap();

    let reader = grant(acme(true));
    assert_eq!(reader.database_access("acme"), Ok((Access::ReadOnly, Some(DbId(7)))));
    assert_eq!(reader.database_access("other").unwrap_err().code, Code::Forbidden);
    assert!(reader.check_admin().is_err() && reader.check_lake("acme").is_err());

    let analyst = grant(Scope::Lake { app: "crm".into(), without_erased: false });
    assert!(analyst.check_lake("crm").is_ok() && analyst.check_lake("crm2").is_err());
    assert!(analyst.database_access("crm").is_err());
    assert_eq!(authority.verify(None).unwrap_err().code, Code::Unauthorized);
}

#[test]
fn a_databases_token_that_is_dated_ahead_of_the_clusters_time_is_refused() {
    let (_keys, authority) = cluster();
    // This node's own clock is an hour slow.
    let now = Timestamp::now().plus(Duration::from_hours(1));
    authority.tell_time_with(move || now);
    let dated = |time| authority.issue_at(time, &Grant::UNCHECKED, None, acme(false), None).0;
    let (timely, ahead) = (dated(now), dated(now.plus(Duration::from_mins(1))));
    assert!(!refuses(&authority, &timely));
    authority.revoke(Revocation::Database(DbId(7), Timestamp(now.0 + 1)));
    assert!(refuses(&authority, &timely) && refuses(&authority, &ahead));
}

#[test]
fn a_revocation_voids_the_tokens_that_were_made_before_it_whatever_their_dates() {
    let (keys, authority) = cluster();
    let (now, long_ago) = (Timestamp::now(), Timestamp(1));
    let dated = |time| authority.issue_at(time, &Grant::UNCHECKED, None, acme(false), None).0;
    let before = dated(now);
    let key = pem::parse(std::fs::read(keys.path().join("token-1.pem")).unwrap()).unwrap();
    let of_0_3_0 = jsonwebtoken::encode(
        &jsonwebtoken::decode_header(&before).unwrap(),
        &json!({"scope": acme(false), "iat_us": now}),
        &jsonwebtoken::EncodingKey::from_ed_der(key.contents()),
    );
    let of_0_3_0 = of_0_3_0.unwrap();
    assert!(!refuses(&authority, &before) && !refuses(&authority, &of_0_3_0));

    authority.revoke(Revocation::Database(DbId(7), now.minus(Duration::from_hours(1))));
    authority.revoke(Revocation::Earlier(DbId(7)));
    assert!(refuses(&authority, &before) && refuses(&authority, &of_0_3_0));
    assert!(!refuses(&authority, &dated(long_ago)));
}

#[test]
fn a_proof_holds_only_for_its_own_keys_region_and_time_and_is_no_token() {
    let ((keys, authority), (other_keys, _)) = (cluster(), cluster());
    let (keys, now, south) = (keys.path(), Timestamp::now(), Some("ap-south"));
    let proof = sign_vouch(keys, south, now).unwrap();
    check_vouch(keys, south, now.plus(Duration::from_mins(4)), &proof).unwrap();
    for refused in [
        check_vouch(other_keys.path(), south, now, &proof),
        check_vouch(keys, None, now, &proof),
        check_vouch(keys, south, now.plus(Duration::from_mins(6)), &proof),
        check_vouch(keys, south, now.minus(Duration::from_mins(6)), &proof),
        check_vouch(keys, None, now, &authority.issue(Scope::Admin, None).0),
    ] {
        assert_eq!(refused.unwrap_err().code, Code::Forbidden);
    }
    assert!(refuses(&authority, &proof));
}

#[test]
fn a_token_that_was_verified_before_still_expires() {
    let (_keys, authority) = cluster();
    let (token, grant) = authority.issue(Scope::Admin, Some(Duration::from_secs(1)));
    assert!(authority.verify(Some(&token)).is_ok());
    std::thread::sleep(grant.expires_at.unwrap().since(grant.issued_at));
    assert!(refuses(&authority, &token));
}

#[test]
fn a_token_of_an_earlier_tidewater_works_without_the_earlier_past_and_can_be_revoked() {
    let (keys, authority) = cluster();
    let header = jsonwebtoken::decode_header(&authority.issue(Scope::Admin, None).0).unwrap();
    let key = pem::parse(std::fs::read(keys.path().join("token-1.pem")).unwrap()).unwrap();
    let key = jsonwebtoken::EncodingKey::from_ed_der(key.contents());
    let [first, second] = [5, 6].map(|time| {
        let scope = json!({"kind": "database", "db": 7, "name": "acme", "read_only": false});
        jsonwebtoken::encode(&header, &json!({"scope": scope, "iat_us": time}), &key).unwrap()
    });
    let grant = authority.verify(Some(&first)).unwrap();
    assert_eq!((grant.earliest(), &*grant.name()), (Some(Timestamp(5)), "db acme"));
    let revocation = Revocation::Token(grant.id.unwrap());
    assert!(authority.revoke(revocation) && !authority.revoke(revocation));
    assert!(refuses(&authority, &first) && !refuses(&authority, &second));
    authority.revoke(Revocation::Database(DbId(7), Timestamp(7)));
    assert!(refuses(&authority, &second));
    assert!(!refuses(&authority, &authority.issue(acme(false), None).0));

    for whole in [
        revocation,
        Revocation::Alone(grant.id.unwrap()),
        Revocation::Database(DbId(7), Timestamp(7)),
        Revocation::Earlier(DbId(7)),
    ] {
        let text = whole.to_string();
        assert_eq!(Revocation::parse(&text), Some(whole));
        assert!((0..text.len()).all(|torn| Revocation::parse(&text[..torn]).is_none()));
    }
}

#[test]
fn revoking_a_token_voids_all_that_were_made_through_it_unless_it_goes_alone() {
    let (_keys, authority) = cluster();
    let app = Scope::App { app: AppId(1), name: "crm".into(), manage: false };
    let scopes = [Scope::Admin, Scope::Admin, app, acme(false)];
    let voided_by = |revoke: fn(_) -> Revocation, link: usize| {
        let (mut maker, long_ago) = (Grant::UNCHECKED, Timestamp(1));
        let chain = [0, 1, 2, 3].map(|at| {
            // The first has long expired.
            let life = (at == 0).then_some(Duration::from_secs(1));
            let made = authority.issue_at(long_ago, &maker, None, scopes[at].clone(), life);
            maker = made.1.clone();
            made
        });
        authority.revoke(revoke(chain[link].1.id.unwrap()));
        [1, 2, 3].map(|at| refuses(&authority, &chain[at].0))
    };
    assert_eq!(voided_by(Revocation::Token, 0), [true, true, true]);
    assert_eq!(voided_by(Revocation::Token, 2), [false, true, true]);
    assert_eq!(voided_by(Revocation::Alone, 1), [true, false, false]);
}

#[test]
fn a_chain_of_admins_ends_and_its_last_token_still_fits() {
    let (_keys, authority) = cluster();
    let (mut maker, name) = (authority.issue(Scope::Admin, None).1, "\u{10ffff}".repeat(128));
    while maker.check_may_make(&Scope::Admin).is_ok() {
        maker = authority.issue_for(&maker, None, Scope::Admin, None).1;
    }
    assert_eq!(maker.makers().len(), 8);
    let app = Scope::App { app: AppId(1), name: "crm".into(), manage: false };
    maker.check_may_make(&app).unwrap();
    let app = authority.issue_for(&maker, None, app, None).1;
    let last = authority.issue_for(&app, Some(&name), acme(false), Life::default().0).0;
    assert!(!refuses(&authority, &last));
}

#[test]
fn a_key_that_cannot_be_read_neither_keeps_a_retired_one_alive_nor_retires_any() {
    let (keys, authority) = cluster();
    let (old, _) = authority.issue(Scope::Admin, None);
    std::fs::write(keys.path().join("token-2.pem"), "").unwrap();
    assert!(retire_old_keys(keys.path()).is_err());
    authority.issue(Scope::Metrics, None);
    assert!(!refuses(&authority, &old));
    std::fs::remove_file(keys.path().join("token-1.pem")).unwrap();
    authority.issue(Scope::Metrics, None);
    assert!(refuses(&authority, &old));
}

#[test]
fn rotation_keeps_old_tokens_until_their_key_is_retired() {
    let (keys, here) = cluster();
    let there = Authority::from_folder(keys.path()).unwrap();
    let (old, _) = here.issue(Scope::Admin, None);
    rotate_keys(keys.path()).unwrap();
    let (new, _) = here.issue(Scope::Admin, None);
    assert!(there.verify(Some(&new)).is_ok() && there.verify(Some(&old)).is_ok());

    assert_eq!(retire_old_keys(keys.path()).unwrap().len(), 1);
    // Issuing rereads the folder, as a node does each second.
    there.issue(Scope::Metrics, None);
    assert!(refuses(&there, &old) && there.verify(Some(&new)).is_ok());
}

#[test]
fn other_keys_algorithms_and_claims_are_refused() {
    let ((_a, ours), (_b, theirs)) = (cluster(), cluster());
    assert!(refuses(&ours, &theirs.issue(Scope::Admin, None).0));

    let parts = |scope| -> [String; 3] {
        let token = ours.issue(scope, None).0;
        token.split('.').map(String::from).collect::<Vec<_>>().try_into().unwrap()
    };
    let ([header, _, signature], [_, admin, _]) = (parts(acme(true)), parts(Scope::Admin));
    assert!(refuses(&ours, &format!("{header}.{admin}.{signature}")));
    let header = String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(header).unwrap()).unwrap();
    for algorithm in ["none", "HS256"] {
        let header = BASE64_URL_SAFE_NO_PAD.encode(header.replace("EdDSA", algorithm));
        assert!(refuses(&ours, &format!("{header}.{admin}.")));
    }
}

#[test]
fn keys_are_private_and_made_only_once() {
    let (keys, authority) = cluster();
    let (token, _) = authority.issue(Scope::Admin, None);
    generate_keys(keys.path()).unwrap();
    assert!(Authority::from_folder(keys.path()).unwrap().verify(Some(&token)).is_ok());
    let files = std::fs::read_dir(keys.path()).unwrap();
    let modes: Vec<_> =
        files.map(|file| file.unwrap().metadata().unwrap().permissions().mode() & 0o777).collect();
    assert_eq!(modes, [0o600, 0o600]);
}

#[test]
fn a_life_is_a_positive_span_or_never() {
    assert_eq!("7d".parse(), Ok(Life::default()));
    assert_eq!("90s".parse(), Ok(Life(Some(Duration::from_secs(90)))));
    assert_eq!("never".parse(), Ok(Life(None)));
    for text in ["", "7", "0s", "-1d", "99999y"] {
        assert!(text.parse::<Life>().is_err(), "{text}");
    }
}

#[test]
fn no_change_to_a_token_leaves_it_valid_and_no_error_quotes_it() {
    let (_keys, authority) = cluster();
    let (token, _) = authority.issue(acme(false), Life::default().0);
    proptest!(|(at in 0..token.len(), cut in 0..3usize, put in "[ -~]{0,2}")| {
        let changed = format!("{}{put}{}", &token[..at], &token[(at + cut).min(token.len())..]);
        prop_assume!(changed != token);
        let error = authority.verify(Some(&changed)).unwrap_err();
        prop_assert!(!error.message.contains(&token[token.len() - 20..]));
    });
}
