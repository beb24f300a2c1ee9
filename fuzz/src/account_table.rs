//! The CSV file of existing accounts. What it yields must fit an account file unchanged.

use rampart::read_accounts;
use rampart_storage::{AccountFile, encode_account_file};
use rampart_types::crypto::AccountSigner;

pub fn check_input(input: &[u8]) -> bool {
    let Ok(accounts) = read_accounts(input).map(|table| table.accounts) else { return false };
    let (bytes, description) = encode_account_file(accounts.clone()).unwrap();
    let file = AccountFile::from_bytes(bytes, &description).unwrap();
    assert!(accounts.iter().all(|(key, age)| file.get_age(key) == Some(*age)));
    true
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let [first, second] =
        [0, 1].map(|index| AccountSigner::for_test_account(index).get_account_key());
    let tables = [
        format!("account_key,age_days\n{first},0\n{second},1200"),
        format!("Members\r\nAge (days);Key;Name\r\n0,00;0x{first};\"a\nb\"\r\n1'200;'{second};"),
    ];
    let encode_utf16 = |table: &String| {
        format!("\u{feff}{table}").encode_utf16().flat_map(u16::to_le_bytes).collect()
    };
    tables.iter().flat_map(|table| [table.clone().into_bytes(), encode_utf16(table)]).collect()
}
