//! Tests of the home directory and `config.toml`.

use rampart_server::{Config, Extensions, Home, LogFormat, PeerAddress, run_server};
use rampart_types::{Committee, Parameters, crypto::deal_federation};
use rand::SeedableRng;
use std::{fs, os::unix::fs::PermissionsExt, path::Path, time::Duration};

const MINIMAL_CONFIG: &str =
    "version = 1\npeer_listen_address = \"127.0.0.1:0\"\npeers = [\"a.example.org:7100\"]\n";

/// Creates the home of server 0 of a federation of one server.
fn create_home(directory: &Path) -> Home {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (genesis, secrets) = deal_federation(1, Parameters::default(), None, &mut rng);
    let address = "127.0.0.1:0".parse().unwrap();
    let config = Config::new(address, address, vec!["127.0.0.1:1".parse().unwrap()]);
    let home = Home::create(directory, &config).unwrap();
    home.write_genesis(&genesis).unwrap();
    home.write_secrets(&secrets[0]).unwrap();
    home
}

fn get_start_error(home: &Home) -> String {
    format!("{:#}", run_server(home, Extensions::default()).unwrap_err())
}

#[test]
fn write_payload_once_is_accepted_and_not_written_again() {
    let config = Config::from_toml(&format!("{MINIMAL_CONFIG}write_payload_once = true")).unwrap();
    assert_eq!(config.to_toml(), Config::from_toml(MINIMAL_CONFIG).unwrap().to_toml());
}

#[test]
fn defaults_apply_to_absent_keys() {
    let config = Config::from_toml(MINIMAL_CONFIG).unwrap();
    assert!(config.api_listen_address.ip().is_loopback());
    assert_eq!(config.get_freshness_bound(), Duration::from_secs(5));
    let consensus = config.build_consensus_config(Committee::new(400).unwrap());
    assert_eq!(consensus.round_interval, Duration::from_millis(200));
}

#[test]
fn the_default_freshness_bound_grows_with_the_round_interval() {
    let get_bound_seconds = |server_count, round_interval_ms, freshness_bound_ms| {
        let peers = vec!["host:1".parse().unwrap(); server_count];
        let config = Config { peers, round_interval_ms, freshness_bound_ms, ..Config::default() };
        config.get_freshness_bound().as_secs_f64()
    };
    assert_eq!(get_bound_seconds(4, None, None), 5.0);
    assert_eq!(get_bound_seconds(400, None, None), 5.0);
    assert_eq!(get_bound_seconds(1000, None, None), 20.0);
    assert_eq!(get_bound_seconds(1000, Some(700), None), 30.0);
    assert_eq!(get_bound_seconds(1000, Some(700), Some(2000)), 2.0);
}

#[test]
fn a_written_config_is_read_back() {
    let mut config = Config::default();
    assert_eq!(Config::from_toml(&config.to_toml()).unwrap(), config);
    config.peers = ["[::1]:1", "10.0.0.1:2", "host:3"].map(|text| text.parse().unwrap()).into();
    config.round_interval_ms = Some(700);
    config.log_format = Some(LogFormat::Json);
    assert_eq!(Config::from_toml(&config.to_toml()).unwrap(), config);
    let consensus = config.build_consensus_config(Committee::new(4).unwrap());
    assert_eq!(consensus.idle_round_interval, Duration::from_millis(700));
}

#[test]
fn invalid_configs_name_the_cause() {
    for (line, expected) in [
        ("round_interval = 5", "unknown field `round_interval`"),
        ("round_interval_ms = 0", "round_interval_ms is 0; expected 1 to 60000"),
        ("freshness_bound_ms = \"5s\"", "freshness_bound_ms"),
        ("api_listen_address = \"7101\"", "api_listen_address"),
        ("signature_backend = \"sse\"", "expected one of `avx512_ifma`, `avx2`"),
        ("log_format = \"xml\"", "expected `text` or `json`"),
    ] {
        let error =
            Config::from_toml(&format!("{line}\n{MINIMAL_CONFIG}")).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let error = Config::from_toml("version = 2\nfuture_key = 1").unwrap_err().to_string();
    assert!(error.contains("version is 2"), "{error}");
}

#[test]
fn malformed_peer_addresses_are_refused() {
    for text in ["", "host", "host:0", "host:70000", "http://host:1", "1.2.3:4", "::1:80", "a b:1"]
    {
        assert!(text.parse::<PeerAddress>().is_err(), "{text}");
    }
}

#[test]
fn keys_are_private_and_a_home_is_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let home = create_home(directory.path());
    for path in [home.get_keys_directory(), home.get_secrets_path()] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0);
    }
    // A new marker would hide the lost disk.
    fs::remove_dir_all(home.get_data_directory()).unwrap();
    assert!(Home::create(directory.path(), &Config::default()).is_err());
    assert!(!home.get_data_directory().exists());
}

#[test]
fn a_failed_start_names_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    assert!(get_start_error(&Home::new(directory.path())).contains("config.toml"));

    let home = create_home(directory.path());
    let config = home.read_config().unwrap();
    home.write_config(&Config { peers: Vec::new(), ..config.clone() }).unwrap();
    assert!(get_start_error(&home).contains("peers lists 0 addresses; expected 1"));

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    home.write_config(&Config { api_listen_address: listener.local_addr().unwrap(), ..config })
        .unwrap();
    assert!(get_start_error(&home).contains("(api_listen_address)"));

    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
    home.write_genesis(&deal_federation(1, Parameters::default(), None, &mut rng).0).unwrap();
    assert!(get_start_error(&home).contains("genesis lists no server with identity key"));

    std::fs::remove_file(home.get_genesis_path()).unwrap();
    assert!(get_start_error(&home).contains("`rampart genesis finish` installs it"));
}

#[test]
fn a_written_config_has_a_line_for_every_key() {
    let message = Config::from_toml("version = 1\nunknown = 0").unwrap_err().to_string();
    let key_list = message.split_once("expected one of").unwrap().1;
    let text = Config::default().to_toml().replace("\n# ", "\n");
    for key in key_list.split('`').skip(1).step_by(2).filter(|key| *key != "write_payload_once") {
        assert!(text.contains(&format!("\n{key} = ")), "config.toml lacks {key}");
    }
}
