//! The keys of fronts and buckets, and the link: all folders and nodes have the same, whoever set them.

use super::*;

const FRONT: &str = "front https://chat.example.org";

#[test]
fn a_new_front_key_keeps_the_apps_address() {
    let cluster = Cluster::with(1, |it| it.invitations = true);
    run(&cluster, "operator", &format!("{FRONT} --app https://app.example.net"));
    assert!(!run(&cluster, "operator", &format!("{FRONT} --new-key")).contains("--serve-app"));
    assert!(run(&cluster, "operator", "invite --link").starts_with("https://app.example.net"));
    let line = format!("{FRONT} --app https://chat.example.org");
    assert!(run(&cluster, "operator", &line).contains("--serve-app"));
}
