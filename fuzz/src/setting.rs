//! What an operator writes: `config.toml`, the URL of a store, a disk limit and a parameter's value.

use crate::prefix_selector;
use rampart_server::{Config, stores::StoreUrl};
use rampart_types::{Committee, ParameterValue, Parameters, api::DiskLimit, crypto::AccountSigner};

pub fn check_input(input: &[u8]) -> bool {
    let Some((selector, Ok(text))) = input.split_first().map(|it| (it.0, str::from_utf8(it.1)))
    else {
        return false;
    };
    match selector {
        0 => Config::from_toml(text).map(check_config).is_ok(),
        1 => (text.parse::<StoreUrl>())
            .inspect(|url| assert_eq!(url.as_str().parse::<StoreUrl>().unwrap(), *url))
            .is_ok(),
        2 => text.parse::<DiskLimit>().is_ok(),
        3 => text.split_once('=').is_some_and(check_parameter),
        _ => false,
    }
}

fn check_config(config: Config) {
    let text = config.to_toml();
    assert_eq!(Config::from_toml(&text).unwrap().to_toml(), text);
    for committee in [1, 4, 1000].map(|size| Committee::new(size).unwrap()) {
        config.build_consensus_config(committee);
        config.get_history_bytes_per_second(committee);
        config.compute_freshness_bound(committee.get_size());
    }
    config.build_vote_policy();
    config.build_storage_config();
}

fn check_parameter((name, text): (&str, &str)) -> bool {
    let Ok(value) = text.parse::<ParameterValue>() else { return false };
    let mut map = Parameters::default().to_map();
    map.insert(name.to_owned(), value);
    Parameters::from_map(&map).is_ok()
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let config = Config::default().to_toml();
    let mut seeds = vec![
        prefix_selector(0, &config),
        prefix_selector(1, "file:///mnt/my%20shards"),
        prefix_selector(1, "s3://bucket/a/b?endpoint=http://127.0.0.1:1&region=a&addressing=path"),
        prefix_selector(2, "80%"),
        prefix_selector(3, "gc_depth=40"),
        prefix_selector(
            3,
            format!(
                "erasure_policy.keys=[\"{}\"]",
                AccountSigner::for_test_account(0).get_account_key()
            ),
        ),
    ];
    // The default file shows each optional key in a comment.
    let lines = config.lines().filter_map(|line| line.strip_prefix("# "));
    let lines = lines.filter(|line| line.contains(" = ") && Config::from_toml(line).is_ok());
    seeds.extend(lines.map(|line| prefix_selector(0, line)));
    seeds
}
