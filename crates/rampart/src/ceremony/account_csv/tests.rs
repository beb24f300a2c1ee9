use super::*;
use rampart_types::crypto::AccountSigner;

fn get_key(index: u64) -> AccountKey {
    AccountSigner::for_test_account(index).get_account_key()
}

/// Replaces `$0` and `$1` with account keys, and `$U` with key 1 in upper case.
fn expand_keys(template: &str) -> String {
    let [first, second] = [0, 1].map(|index| get_key(index).to_string());
    template.replace("$0", &first).replace("$1", &second).replace("$U", &second.to_uppercase())
}

#[test]
fn spreadsheet_dialects_give_the_same_accounts() {
    let mut expected = vec![(get_key(0), 0), (get_key(1), 1200)];
    expected.sort();
    let templates = [
        "account_key,age_days\n$0,0\n$1,1200",
        "\u{feff}Account Key;Age (days)\r\n$0;0,00\r\n;\r\n$U;1\u{a0}200,0\r\n\r\n",
        "sep=|\nkey|age\n$0|0\n$1|1200.00\n",
        "Members, 2027\r\rage\tname\tpublic_key\r0\tZoë\t0x$0\r1200\t\t$1\r",
        "account,account_key,age_days,\n\"a\nb\",'$0, 0\u{a0},\nc,\"=\"\"$1\"\"\",\"1200\",,\n",
        "$1,1200\naccount_key,age_days\n$0,0\naccount_key,age_days\n",
        "key,age,note\n$0,0\n$1,1200,founder",
        "key,age,score\n$0,0,120\n$1,1200,7",
        "age,score,key,note\n0,120,$0\n1200,7,$1,5",
    ];
    for text in templates.map(expand_keys) {
        let utf16_text = format!("\u{feff}{}", text.trim_start_matches('\u{feff}'));
        let utf16_bytes: Vec<_> = utf16_text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for bytes in [text.as_bytes(), &utf16_bytes] {
            assert_eq!(read_accounts(bytes).unwrap().accounts, expected, "{text}");
        }
    }
    let windows_1252 =
        [expand_keys("key,age,name\n$0,0,\n$1,1200,Zo").as_bytes(), &[0xeb]].concat();
    assert_eq!(read_accounts(&windows_1252[..]).unwrap().accounts, expected);
}

#[test]
fn accounts_past_the_header_search_are_read() {
    let rows: String = (0..2000).map(|index| format!("{},{index}\n", get_key(index))).collect();
    let accounts = read_accounts(format!("key,age\n{rows}").as_bytes()).unwrap().accounts;
    assert_eq!(accounts.len(), 2000);
    assert!(accounts.iter().all(|(key, age)| *key == get_key(u64::from(*age))));
}

#[test]
fn ambiguous_and_invalid_tables_are_rejected_with_the_cause() {
    let small_order = format!("key,age\n{},1", AccountKey::default());
    for (template, expected) in [
        ("", "no header row"),
        ("$0,1\n", "no header row"),
        ("key,age\n", "no accounts"),
        ("key,age,Age\n$0,1,2", "two columns named \"age\""),
        ("key;age\n$0;1.000", "row 2: age_days is \"1.000\""),
        ("key,age\n$0,1,200", "row 2: the row has 3 fields"),
        ("key,age\n$0,1\n$1,-1", "row 3: age_days is \"-1\""),
        ("key,age\n$0,2.5", "age_days is \"2.5\""),
        ("key,age\n$0,46000", "from 0 to 36525"),
        ("key,age\n$0", "age_days is \"\""),
        ("key,age\n1.2E+63,5", "account_key is \"1.2E+63\""),
        ("key,age\n$1,1\n$0,1\n$U,1", "rows 2 and 4 have the same account_key"),
        ("key,age,note\n$0,1,\"open\n$1,2,x", "row 2: a quoted field"),
        ("name|key|age\n\"Bob|$0|1200\n\"Cat|$1|2", "row 2: a quoted field"),
        ("key,age,note\n$0,1,200,", "row 2: the row has 4 fields"),
        ("key,name,score,age,note\n$0,Doe, Jo,5,120,", "row 2: the row has 6 fields"),
        ("$0,365\nx$1,1095\nkey,age", "row 2: account_key is"),
        ("$0,365\nunknown,\nkey,age\n$1,1", "row 2: account_key is \"unknown\""),
        ("1.2E+63,5\nkey,age\n$1,1", "Delete the row if it is a title"),
        (",5\nkey,age\n$1,1", "row 1: account_key is \"\""),
        ("$0;5\nkey,age\n$1,1", "row 1: account_key is"),
        ("key,age,note\n$0,365\n$1,1,095", "row 3: the row has 3 fields"),
        ("key,age,note\n$0,365\n$1,2,5", "row 3: the row has 3 fields"),
        ("key,age,note\n$0,365,founder\n$1,1,200", "row 3: \"1,200\" can be one age"),
        ("key,age,score\n$0,730,12\n$1,1,200", "row 3: \"1,200\" can be one age"),
        ("key,age,note\n$0,730,\n$1,1,200", "row 3: \"1,200\" can be one age"),
        ("key,age,score\n$0,1730,12\n$1,1,095", "row 3: \"1,095\" can be one age"),
        ("key,score,age,note\n$0,,365\n$1,1,200,30", "row 3: the row has 4 fields"),
        ("key,name,age,score\n$0,Jo,365,7\n$1,5,120", "row 3: the row has 3 fields"),
        ("key,age,note\n$0,1,\"open\nf$1,2,x", "row 2: a quoted field"),
        ("key,age,,key 2,age 2\n$0,1,,$1,2", "row 2: other columns of the row hold a second key"),
        ("key,age,note,score\n$0,1,joined$1,2", "row 2: other columns"),
        ("key;age;note\n$0;1;$1,2", "row 2: other columns"),
        ("key,age,note$0,1\n$1,2", "row 1: other columns"),
        ("key;age\n$0;12'5", "age_days is \"12'5\""),
        ("key,Age (лет)\n$0,5", "no header row"),
        (&small_order, "has small order"),
    ] {
        let error = read_accounts(expand_keys(template).as_bytes()).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{template}: {error:#}");
    }
}

#[test]
fn concatenated_tables_with_different_age_columns_are_refused() {
    let text = expand_keys("pubkey,karma,age\n$0,7,365\nkey,age,karma\n$1,1095,8\n");
    let message = read_accounts(text.as_bytes()).unwrap_err().to_string();
    assert!(message.contains("rows 1 and 3 name different age columns"), "{message}");
    let titled_text = expand_keys("Members,sorted by,age\nkey,age\n$0,365\n");
    assert_eq!(read_accounts(titled_text.as_bytes()).unwrap().accounts, [(get_key(0), 365)]);
}

#[test]
fn age_before_a_numeric_column_is_not_a_digit_group() {
    for template in [
        "key,age,score\n$0,5,120\n$1,1730,12",
        "key,age,score\n$0,5,120\n$1,1730,",
        "key;age;score\n$0;5;120\n$1;730;12",
    ] {
        let table = read_accounts(expand_keys(template).as_bytes()).unwrap();
        assert!(table.accounts.contains(&(get_key(0), 5)), "{template}");
    }
}

#[test]
fn summary_names_the_columns_the_skipped_rows_and_the_ages() {
    let template = "Members\u{1b}\naccount;Public key;Age\nJo;$0;30\n;;\nAl;$1;4\n";
    let table = read_accounts(expand_keys(template).as_bytes()).unwrap();
    let expected = "Keys: column 2 \"Public key\"\nAges: column 3 \"Age\", from 4 to 30 days\n\
                    Skipped rows: 2\n  row 1 \"Members\\u{1b}\"\n  row 4 \";;\"";
    assert_eq!(table.summary.to_string(), expected);
}
