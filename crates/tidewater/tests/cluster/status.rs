//! `status` names what is wrong, and `init` refuses a layout that can't keep the promises.

use crate::support::*;
use crate::tallies::{await_health, status};
use std::process::Command;

#[test]
fn no_cut_link_passes_for_health_and_each_is_named() {
    let cluster = cluster(2);
    let client = cluster.client();
    for (a, b, named) in [
        ("lake", "store", "lake-1 can't read the lake from the store"),
        ("lake-2", "store", "lake-2 can't read the lake from the store"),
        ("eu-west", "lake", "the link between the lake and eu-west is down"),
        ("eu-west-2", "lake", "the link between the lake and eu-west-2 is down"),
        ("eu-west-2", "eu-west-3", "the link between eu-west-2 and eu-west-3 is down"),
        ("us-east-1", "eu-west-3", "the link between us-east-1 and eu-west-3 is down"),
        ("us-east", "eu-west", "the link between eu-west and us-east is down"),
    ] {
        let well = await_health(&client);
        assert!(well["lake"]["snapshot"].is_u64(), "{well}");
        assert!(well["warnings"].to_string().contains("can't survive the loss of us-east"));
        cluster.cut(a, b).unwrap();
        let report = status(&client);
        assert_eq!(report["healthy"], false, "{a} and {b}");
        assert!(report["problems"].to_string().contains(named), "{}", report["problems"]);
        cluster.heal().unwrap();
    }
    cluster.cut("lake", "store").unwrap();
    let waited = tidewater(&cluster, &["status", "--wait", "1"]);
    assert!(!waited.status.success());
    assert!(!String::from_utf8_lossy(&waited.stdout).contains("All is well"));
}

#[test]
fn init_needs_three_hosts_outside_a_trial_and_warns_of_too_few_regions() {
    let init = |edges: &[&str], lake: &str| {
        let folder = tempfile::tempdir().unwrap();
        let mut init = Command::new(PROGRAM);
        init.arg("init").arg(folder.path()).args(["--lake", lake, "--store-node", lake]);
        let done = init.args(edges.iter().flat_map(|it| ["--edge", it])).output().unwrap();
        assert_eq!(done.status.success(), folder.path().join("cluster.toml").exists());
        (done.status.success(), String::from_utf8(done.stderr).unwrap())
    };
    for (edges, lake, is_taken, remark) in [
        (&["r=a,a,b"][..], "l", false, "three hosts"),
        (&["r=a,A.,b"], "l", false, "three hosts"),
        (&["r=a,b", "s=a,b"], "l", false, "three hosts"),
        (&["r=a,b,localhost"], "l", false, "loopback"),
        (&["r=a,b,c"], "127.0.0.1", false, "loopback"),
        (&["r=127.0.0.1,127.0.0.1,localhost"], "127.0.0.1", true, "loss of a region"),
        (&["r=a,b,c", "s=d,e,f"], "l", true, "loss of a region"),
        (&["r=a,b,c", "s=d,d,d", "t=e,f,g"], "l", true, "s has fewer than three hosts"),
    ] {
        let (done, said) = init(edges, lake);
        assert!(done == is_taken && said.contains(remark), "{edges:?}: {said}");
    }
    assert_eq!(init(&["r=a,b,c", "s=d,e,f", "t=g,h,i"], "l"), (true, String::new()));
}

#[test]
fn a_later_init_keeps_the_admin_token_and_reuses_no_id_or_name() {
    let folder = tempfile::tempdir().unwrap();
    let read = |name: &str| std::fs::read_to_string(folder.path().join(name)).unwrap();
    let init = |options: &[&str]| {
        let done = Command::new(PROGRAM).arg("init").arg(folder.path()).args(options).output();
        assert!(done.unwrap().status.success());
    };
    init(&["--edge", "r=a,b,c", "--lake", "l", "--store-node", "l"]);
    let (token, first) = (read("admin.token"), read("cluster.toml"));
    init(&["--edge", "r=d"]);
    assert!(read("cluster.toml").contains("id = 6\nname = \"r-4\""));
    std::fs::write(folder.path().join("cluster.toml"), first).unwrap();
    init(&["--edge", "r=e"]);
    assert!(read("cluster.toml").contains("id = 7\nname = \"r-5\""));
    assert_eq!(read("admin.token"), token);
}

#[test]
fn status_names_an_edit_that_waits_for_a_restart_and_a_file_that_cannot_be_read() {
    let cluster = crate::support::cluster(1);
    let file = cluster.dir().join("cluster.toml");
    let text = std::fs::read_to_string(&file).unwrap();
    let warns_of = |what: &str| {
        crate::support::eventually(what, || {
            let warnings = cluster.client().get("/v1/status").ok()?["warnings"].to_string();
            warnings.contains(what).then_some(())
        })
    };
    let edited = text.replace("replace_after_seconds = ", "replace_after_seconds = 1");
    std::fs::write(&file, edited).unwrap();
    warns_of("`edge.replace_after_seconds` is not yet in force on us-east-1");
    std::fs::write(&file, "not a setting").unwrap();
    warns_of("can't read");
}
