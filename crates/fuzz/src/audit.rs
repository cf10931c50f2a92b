//! The audit log, as a peer, a file or a ledger gives it.

use std::sync::{Arc, LazyLock};

use lanternpost_server::audit::{Act, AuditLog, Entry, Revocation, Revoked, Standing, printable};
use lanternpost_server::pki::{Authority, Keys, OperatorName};

/// The founder's keys, her listing, and her revocation of node 2.
static FOUNDER: LazyLock<(Arc<Keys>, [String; 2])> = LazyLock::new(|| {
    let dir = tempfile::tempdir().expect("a folder can be made");
    let authority = Authority::create(dir.path()).expect("a key can be written");
    let own = authority.issue_operator(&OperatorName::founder()).expect("the name is valid");
    let revocation = Revocation::new(Revoked::Node(0, 2), &own).expect("the key signs");
    let entries =
        [Entry::operator(&own.chain().expect("it is new")), Entry::Revocation(revocation)];
    (Keys::new(own).expect("they fit"), entries.map(|it| it.line()))
});

/// No line may add an operator, revoke what she has not, or reach a terminal as anything but text.
pub fn check(input: &[u8]) -> bool {
    let ((keys, [listing, _]), mut log) = (&*FOUNDER, AuditLog::default());
    let news = log.add(String::from_utf8_lossy(input).lines().map(String::from));
    assert!(log.add(news.clone()).is_empty() && news.iter().all(|it| log.has(it)));
    log.add([listing.clone()]);
    let standing = Standing::of(&log, keys);
    assert_eq!((standing.operators.len(), standing.current().count()), (1, 1));
    assert!(standing.revoked_nodes.iter().all(|it| *it == (0, 2)));
    assert!(!log.acts().iter().any(|it| printable(&it.act).contains(char::is_control)));
    news.iter().any(|it| Entry::parse(it).is_some())
}

/// Inputs that the product accepts.
pub fn seeds() -> Vec<Vec<u8>> {
    let act = Act { at_ms: 1, operator: "ada".into(), act: "drains\n".into(), node: "n1".into() };
    FOUNDER.1.iter().cloned().chain([Entry::Act(act).line()]).map(Vec::from).collect()
}
