//! The account file and the real disk.

use rampart_storage::{
    AccountFile, AccountFileError, Disk, FileDisk, encode_account_file, write_account_file,
};
use rampart_types::{AccountKey, ImportedAccounts};
use std::{fs::File, io::ErrorKind, os::unix::fs::FileExt};

/// Returns accounts whose keys differ only in their last bytes.
fn build_accounts(account_count: u32) -> Vec<(AccountKey, u32)> {
    let build_account = |age: u32| {
        let mut key = AccountKey::default();
        key.0[28..].copy_from_slice(&age.to_be_bytes());
        (key, age)
    };
    (0..account_count).map(build_account).collect()
}

#[test]
fn account_file_finds_exactly_its_accounts() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("accounts.bin");
    for account_count in [0, 1, 2, 3, 10_000] {
        let description = write_account_file(&path, build_accounts(account_count)).unwrap();
        let file = AccountFile::open(&path, &description).unwrap();
        for (key, age) in build_accounts(2 * account_count + 1) {
            assert_eq!(file.get_age(&key), (age < account_count).then_some(age));
        }
        let keys: Vec<_> = build_accounts(2 * account_count + 1).iter().map(|it| it.0).collect();
        assert!(file.get_ages(&keys).into_iter().eq(keys.iter().map(|key| file.get_age(key))));
    }
    assert_eq!(AccountFile::default().get_age(&AccountKey::default()), None);
}

#[test]
fn account_file_encoding_is_pinned_and_ignores_input_order() {
    let mut accounts = build_accounts(100);
    accounts.reverse();
    let encoded = encode_account_file(accounts).unwrap();
    assert_eq!(encoded, encode_account_file(build_accounts(100)).unwrap());
    assert_eq!(
        encoded.1.digest.to_string(),
        "ed27f2e9961b480bd346df0171dfbd7f6aad81ead56a29a666f7ce08583ce7d3"
    );
}

#[test]
fn invalid_account_files_are_refused() {
    let result = encode_account_file([build_accounts(5), build_accounts(1)].concat());
    assert!(matches!(result, Err(AccountFileError::DuplicateAccount(_))));
    let (bytes, description) = encode_account_file(build_accounts(5)).unwrap();
    let result = AccountFile::from_bytes(bytes.slice(1..), &description);
    assert!(matches!(result, Err(AccountFileError::DigestMismatch { .. })));
    let result = AccountFile::from_bytes(bytes, &ImportedAccounts { count: 6, ..description });
    assert!(matches!(result, Err(AccountFileError::Malformed(6))));
}

#[test]
fn directory_has_one_writer() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("data");
    let disk = FileDisk::open(&path).unwrap();
    disk.create_file("file").unwrap().write_at(2, b"text").unwrap();
    assert_eq!(FileDisk::open(&path).err().unwrap().kind(), ErrorKind::ResourceBusy);

    let read_only_disk = FileDisk::open_read_only(&path).unwrap();
    let file = read_only_disk.open_file("file").unwrap();
    assert_eq!(file.read_at(1, 100).unwrap(), b"\0text");
    assert!(file.write_at(0, b"x").is_err() && read_only_disk.remove_file("file").is_err());
    drop(disk);
    assert_eq!(FileDisk::open(&path).unwrap().list_files().unwrap()["file"], 6);
}

#[test]
fn open_account_file_survives_its_replacement() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("accounts.bin");
    let description = write_account_file(&path, build_accounts(40_000)).unwrap();
    let file = AccountFile::open(&path, &description).unwrap();
    write_account_file(&path, build_accounts(1)).unwrap();
    assert!(build_accounts(50).iter().all(|(key, age)| file.get_age(key) == Some(*age)));
}

#[test]
fn uncached_writes_of_any_alignment_replace_cached_pages() {
    let directory = tempfile::tempdir().unwrap();
    let file = FileDisk::open(directory.path()).unwrap().create_file("file").unwrap();
    for (seed, (offset, length)) in
        (1..).zip([(4096, 9 << 20), (0, 4 << 20), (8192, 1 << 20), (5, 1 << 20), (0, 100)])
    {
        let bytes: Vec<_> = (0..length).map(|index: usize| (index * seed % 251) as u8).collect();
        file.write_at(offset, &[0xff; 4096]).unwrap();
        file.write_uncached(offset, &bytes.chunks(70_001).collect::<Vec<_>>()).unwrap();
        assert!(file.read_at(offset, length).unwrap() == bytes, "{length} bytes at {offset}");
    }
    let read_only_file = FileDisk::open_read_only(directory.path()).unwrap().open_file("file");
    assert!(read_only_file.unwrap().write_uncached(0, &[&[0; 1 << 20]]).is_err());
}

#[test]
fn listing_ignores_links_that_cannot_be_followed() {
    let directory = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(directory.path()).unwrap();
    disk.create_file("file").unwrap();
    for (name, target) in [("notes", "file/child"), ("loop", "loop"), ("link", "file")] {
        std::os::unix::fs::symlink(target, directory.path().join(name)).unwrap();
    }
    assert!(disk.list_files().unwrap().keys().eq(["file", "link"]));
    assert!(disk.open_file("link").is_err() && disk.open_file_read_only("link").is_err());
}

#[test]
fn change_of_an_open_account_file_changes_no_age() {
    let directory = tempfile::tempdir().unwrap();
    let (path, accounts) = (directory.path().join("accounts.bin"), build_accounts(40_000));
    let description = write_account_file(&path, accounts.clone()).unwrap();
    let file = AccountFile::open(&path, &description).unwrap();
    let has_all_ages = || accounts.iter().all(|(key, age)| file.get_age(key) == Some(*age));
    let writer = File::options().write(true).open(&path).unwrap();
    writer.write_all_at(&[1], writer.metadata().unwrap().len() - 1).unwrap();
    assert!(has_all_ages());
    let result = AccountFile::open(&path, &description);
    assert!(matches!(result, Err(AccountFileError::DigestMismatch { .. })));
    writer.set_len(0).unwrap();
    assert!(has_all_ages());
    let result = AccountFile::open(&path, &description);
    assert!(matches!(result, Err(AccountFileError::DigestMismatch { .. })));
}
