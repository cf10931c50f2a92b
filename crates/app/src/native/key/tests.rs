use std::os::unix::fs::symlink;
use std::path::PathBuf;

use lanternpost_client::{Abandoned, Batch, ChatRef, HomeStorage, MessageId, Space, Storage};

use super::*;
use crate::App;
use crate::native::overdue::Overdue;

const ROWS: u16 = 2500;

fn key(letter: &str) -> Credentials {
    Credentials { key: Some(letter.repeat(32).into()), ..Default::default() }
}

fn passphrase(text: &str) -> Credentials {
    Credentials { passphrase: Some(text.to_owned().into()), ..Default::default() }
}

/// Makes a home under `key("a")` with rows and an overdue send, and returns the home's own key.
fn fill(home: &Path) -> Secret {
    let secret = key("a").unlock(home).unwrap();
    let mut storage = HomeStorage::open(home, &secret).unwrap();
    for space in [Space::Vault, Space::Cache] {
        let rows = (0..ROWS).map(|row| (row.to_be_bytes().to_vec(), Some(vec![space as u8])));
        storage.commit(space, Batch::from_iter(rows)).unwrap();
    }
    let send = Abandoned { chat: ChatRef::Name("bo".into()), id: MessageId([1; 16]), keyed: None };
    Overdue::new(home, &secret).add(&[send]).unwrap();
    secret
}

/// Opens the home as a command does.
#[track_caller]
fn assert_whole(home: &Path, with: &Credentials) {
    let secret = with.unlock(home).unwrap();
    settle(home).unwrap();
    let storage = HomeStorage::open(home, &secret).unwrap();
    for (space, row) in (0..ROWS).flat_map(|row| [(Space::Vault, row), (Space::Cache, row)]) {
        assert_eq!(storage.get(space, &row.to_be_bytes()), Ok(Some(vec![space as u8])));
    }
    assert_eq!(Overdue::new(home, &secret).ids().unwrap(), [MessageId([1; 16])]);
    drop(storage);
    let entries = fs::read_dir(home).unwrap().chain(fs::read_dir(home.join("cache")).unwrap());
    let paths = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let left: Vec<_> = paths.filter(|it| it.contains(".next") || it.starts_with(".tmp")).collect();
    assert_eq!(left, [""; 0]);
}

#[test]
fn a_change_of_protection_keeps_all_and_the_old_key_opens_none_of_it() {
    let home = tempfile::tempdir().unwrap();
    let (home, old) = (home.path(), fill(home.path()));
    let padded = format!("\u{feff}{}\r\n", "a".repeat(32));
    let padded = Credentials { key: Some(padded.into()), ..Default::default() };
    assert_eq!(padded.unlock(home).unwrap(), old);
    assert!(key("x").unlock(home).is_err());

    key("a").protect(home, Protection::Passphrase, &passphrase("horse")).unwrap();
    assert!(HomeStorage::open(home, &old).is_err());
    assert_eq!(Overdue::new(home, &old).ids().unwrap(), []);
    assert_whole(home, &passphrase("horse"));
    assert!(passphrase("house").unlock(home).unwrap_err().to_string().contains("passphrase"));
    assert!(key("a").unlock(home).is_err());
}

#[test]
fn a_change_that_is_cut_short_at_any_step_leaves_the_home_whole_under_what_status_names() {
    const DECIDED: usize = 3;
    for last in 0..=5 {
        let home = tempfile::tempdir().unwrap();
        let (home, old) = (home.path(), fill(home.path()));
        let (new, nothing) = (Secret::from_bytes([7; 32]), Credentials::default());
        let file = KeyFile::wrap(&new, Protection::None, &nothing).unwrap();
        let next = home.join("key.json.next");
        let adopt = |name: &str| fs::rename(home.join(format!("{name}.next")), home.join(name));
        let steps: [&dyn Fn(); 6] = [
            &|| fs::write(home.join("vault.db.next"), "half a copy").unwrap(),
            &|| change::copy(home, &old, &new).unwrap(),
            &|| fs::write(&next, "").unwrap(),
            &|| fs::remove_file(&next).map(|()| change::decide(home, &file).unwrap()).unwrap(),
            &|| adopt("vault.db").unwrap(),
            &|| adopt("cache/cache.db").unwrap(),
        ];
        steps[..=last].iter().for_each(|step| step());
        let (protection, with) =
            if last < DECIDED { (Protection::Key, key("a")) } else { (Protection::None, nothing) };
        assert_eq!(Protection::of(home), Ok(Some(protection)), "after step {last}");
        assert_whole(home, &with);
    }
}

#[tokio::test]
async fn opening_a_home_finishes_its_change_and_an_open_home_is_not_changed() {
    let home = tempfile::tempdir().unwrap();
    let home = home.path();
    let (old, new) = (key("a").unlock(home).unwrap(), Secret::from_bytes([7; 32]));
    let draft = home.join(".tmpAbC123");
    fs::copy(home.join(FILE), &draft).unwrap();
    change::copy(home, &old, &new).unwrap();
    change::decide(home, &KeyFile::wrap(&new, Protection::Key, &key("b")).unwrap()).unwrap();

    let app = App::open(home, key("b"), App::TIMEOUT).await.unwrap();
    assert!(!draft.exists());
    let refused = key("b").protect(home, Protection::Key, &key("c"));
    assert!(matches!(refused, Err(Error::HomeInUse(_))), "{refused:?}");
    app.close().await;
    assert_eq!(key("b").unlock(home).unwrap(), new);
}

#[tokio::test]
async fn a_secret_that_a_home_does_not_need_is_refused_even_while_it_is_open() {
    let (home, nothing) = (tempfile::tempdir().unwrap(), Credentials::default());
    let home = home.path();
    nothing.protect(home, Protection::None, &nothing).unwrap();
    let app = App::open(home, nothing, App::TIMEOUT).await.unwrap();
    for given in [key("a"), passphrase("horse")] {
        let refusal = App::open(home, given, App::TIMEOUT).await.err().unwrap().to_string();
        assert!(refusal.contains("opens without"), "{refusal}");
    }
    app.close().await;
    key("a").protect(home, Protection::Key, &key("a")).unwrap();
    App::open(home, key("a"), App::TIMEOUT).await.unwrap().close().await;
}

#[test]
fn a_key_behind_a_link_stays_there_and_is_never_drawn_again() {
    let folder = tempfile::tempdir().unwrap();
    let [home, stick, away]: [PathBuf; 3] =
        ["home", "stick", "away"].map(|it| folder.path().join(it));
    fill(&home);
    fs::rename(home.join(FILE), &stick).unwrap();
    symlink(&stick, home.join(FILE)).unwrap();
    key("a").protect(&home, Protection::Key, &key("b")).unwrap();
    assert!(home.join(FILE).is_symlink());
    assert_whole(&home, &key("b"));

    fs::rename(&stick, away).unwrap();
    assert!(key("b").unlock(&home).unwrap_err().to_string().contains("link"));
    fs::remove_file(home.join(FILE)).unwrap();
    assert!(key("b").unlock(&home).unwrap_err().to_string().contains("missing"));
    assert!(key("b").protect(&home, Protection::Key, &key("c")).is_err());
    assert!(!home.join(FILE).exists());
}

#[test]
fn a_keyring_that_stays_silent_is_given_up() {
    let (_never, answer) = mpsc::channel::<()>();
    let silent = move || answer.recv().map_err(|_| keyring::Error::NoEntry);
    let given_up = within(Duration::from_millis(10), silent).unwrap_err();
    assert!(given_up.to_string().contains("keyring did not answer"));
}

#[test]
fn a_short_key_makes_no_home() {
    let home = tempfile::tempdir().unwrap();
    let short = Credentials { key: Some("short".to_owned().into()), ..Default::default() };
    assert!(short.unlock(home.path()).is_err());
    assert_eq!(Protection::of(home.path()), Ok(None));
}

#[test]
fn a_passphrase_opens_its_home_in_any_unicode_form_however_a_release_has_set_it() {
    let [whole, parted, mixed] = ["c\u{f4}t\u{e9}", "co\u{302}te\u{301}", "c\u{f4}te\u{301}"];
    let key = Secret::from_bytes([7; 32]);
    let mut file = KeyFile::wrap(&key, Protection::Passphrase, &passphrase(mixed)).unwrap();
    assert_eq!(file.open(&passphrase(parted)).unwrap(), key);
    assert!(file.open(&passphrase("cote")).is_err());
    for (set, typed) in [(parted, whole), (mixed, mixed)] {
        let as_it_came = stretch(set, &file.salt).unwrap();
        file.wrapped = as_it_came.wrap(PURPOSE.as_bytes(), &key, &mut rand::rng());
        assert_eq!(file.open(&passphrase(typed)).unwrap(), key);
    }
}

#[test]
fn a_home_that_the_library_made_is_called_that() {
    let home = tempfile::tempdir().unwrap();
    HomeStorage::open(home.path(), &Secret::from_bytes([7; 32])).unwrap();
    assert!(Protection::of(home.path()).unwrap_err().to_string().contains("library"));
    Rendezvous::claim(home.path()).unwrap();
    assert!(!Protection::of(home.path()).unwrap_err().to_string().contains("library"));
}
