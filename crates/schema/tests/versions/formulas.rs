//! A conversion's triggers must give the values that its migration gave.

use crate::fleet::Fleet;
use crate::laws::{QUOTES, column_conversion, published, table_copy};
use std::sync::Arc;
use tidewater_formats::cluster::ClusterVersion;
use tidewater_model::Version;
use tidewater_model::planted::plant;
use tidewater_schema::{Migration, publish};

fn cents() -> [String; 2] {
    column_conversion("quotes", ["price", "cents"], 0)
}

/// With a mistake in one trigger.
fn slipped(release: &str, trigger: &str, [right, wrong]: [&str; 2]) -> String {
    let line = release.lines().find(|it| it.contains(trigger)).unwrap();
    release.replace(line, &line.replace(right, wrong))
}

#[test]
fn a_wrong_formula_in_either_direction_is_refused_at_once() {
    let ([expand, _], [copy, _]) = (cents(), table_copy(["quotes", "offers"], "price", 0));
    for release in [
        slipped(&expand, "cents_cents_added", ["* 100", "* 10"]),
        slipped(&expand, "cents_cents_changed", ["* 100", "* 10"]),
        slipped(
            &expand,
            "cents_price_changed",
            ["price = new.cents / 100", "price = new.cents / 10"],
        ),
        expand.replace("cents = price * 100", "cents = price * 1000"),
        slipped(&copy, "quotes_offers_UPDATE", ["title = new.title", "title = upper(new.title)"]),
    ] {
        let mut fleet = Fleet::new(QUOTES);
        let refusal = fleet.refusal(&release);
        assert!(
            refusal.contains("disagree") && refusal.contains("--abandon-writes quotes"),
            "{refusal}"
        );
        fleet.publish_abandoning(&release, "quotes");
    }
}

#[test]
fn a_trigger_in_one_direction_may_differ_until_the_original_goes() {
    let release = "ALTER TABLE quotes ADD cents INTEGER; UPDATE quotes SET cents = price * 100;
        CREATE TRIGGER a AFTER INSERT ON quotes BEGIN UPDATE quotes SET cents = new.price * 100 + 1 WHERE id = new.id; END;
        CREATE TRIGGER b AFTER UPDATE OF price ON quotes BEGIN UPDATE quotes SET cents = new.price * 100 + 1 WHERE id = new.id; END;";
    let drop = "DROP TRIGGER a; DROP TRIGGER b; ALTER TABLE quotes DROP price";
    let mut fleet = published(&[QUOTES, release]).unwrap();
    let refusal = fleet.try_publish(drop, Some(3)).unwrap_err().cause;
    assert!(refusal.contains("disagree"), "{refusal}");
    fleet.try_publish(&format!("UPDATE quotes SET cents = price * 100; {drop}"), Some(3)).unwrap();
}

#[test]
fn a_table_with_a_format_is_tried_and_one_with_no_sample_is_refused() {
    let [expand, contract] = cents();
    let formatted =
        QUOTES.replace("title TEXT", "title TEXT NOT NULL CHECK (title GLOB '?*@?*.??')");
    published(&[&formatted, &expand, &contract]).unwrap();
    let wrong = slipped(&expand, "cents_cents_added", ["* 100", "* 10"]);
    assert!(published(&[&formatted, &wrong]).err().unwrap().contains("disagree"));
    let closed = QUOTES.to_owned()
        + "CREATE TABLE open(id); CREATE TRIGGER t BEFORE INSERT ON quotes
           WHEN NOT EXISTS (SELECT 1 FROM open) BEGIN SELECT RAISE(ABORT, 'closed'); END";
    let mut fleet = published(&[&closed, &expand]).unwrap();
    assert!(fleet.refusal(&contract).contains("could not be tried"));
    fleet.publish_abandoning(&contract, "quotes.price");
}

#[test]
fn a_stored_release_with_such_a_fault_is_named_until_its_clients_are_retired() {
    let [expand, contract] = cents();
    for (expand, versions) in [
        (expand.clone(), &[][..]),
        (slipped(&expand, "cents_cents_added", ["* 100", "* 10"]), &[2, 3]),
        (slipped(&expand, "cents_cents_changed", ["IS NOT", "<>"]), &[3]),
    ] {
        let mut fleet = Fleet::new(QUOTES);
        plant(Some("let-writes-stray"));
        for sql in [expand, contract.clone()] {
            let migration =
                Migration { sql, cluster_version: ClusterVersion(4), ..Migration::default() };
            fleet.app.push(Arc::new(publish(&fleet.app, &migration).unwrap()));
        }
        plant(None);
        let named = Vec::from_iter(fleet.app.suspect_releases().into_iter().map(|it| it.version));
        assert_eq!(named, Vec::from_iter(versions.iter().copied().map(Version)));
        fleet.sql(1, "INSERT INTO quotes(price) VALUES (1)");
        fleet.try_publish("", Some(3)).unwrap();
        assert!(fleet.app.suspect_releases().is_empty());
    }
}
