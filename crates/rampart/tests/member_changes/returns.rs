//! A server finds the federation after an absence, a lost disk or a move.

use crate::federation::TestFederation;
use crate::format_additions;
use crate::support::{mirror::save_event, wait_until};
use rampart_server::Config;
use std::fs;

#[test]
fn servers_that_know_no_current_key_return_and_join() {
    let mut federation = TestFederation::start_with_day_duration(4, 5, 1500);
    federation.kill(2);
    federation.rotate_keys(&[0, 1, 3]);
    federation.kill(3);
    federation.start_server(2);
    federation.wait_for_status(2, "state", "current");
    save_event(&federation.cluster, &federation.urls[0]);

    federation.rotate_keys(&[2]);
    federation.start_joiner(4, "");
    federation.pass_proposal(&[0, 1, 2], "--replace server-3=server-4/descriptor.json");
    federation.wait_for_status(4, "role", "member");
    save_event(&federation.cluster, &federation.urls[0]);
}

#[test]
fn init_names_the_missing_page_of_the_chain() {
    let federation = TestFederation::start(1, 1);
    let page = r#"{"configuration_number": 3, "configurations": []}"#;
    fs::write(federation.cluster.get_directory().join("chain.json"), page).unwrap();
    let options = "--address 127.0.0.1:1 --genesis genesis.json --configurations chain.json";
    let result = federation.run_as(1, &format!("init --name other {options}"));
    assert_eq!(result.exit_code, Some(0), "{}", result.stderr);
    assert!(result.stderr.contains("/v1/configurations?after=0"), "{}", result.stderr);
}

/// Stops founder 3, replaces the other founders with servers 4 to 6, and then stops all servers.
fn replace_founders_of_absent_server() -> TestFederation {
    let mut federation = TestFederation::start_with_day_duration(4, 7, 600_000);
    federation.kill(3);
    (4..7).for_each(|index| federation.start_joiner(index, ""));
    let options =
        (0..3).map(|it| format!("--replace server-{it}=server-{}/descriptor.json", it + 4));
    federation.pass_proposal(&[0, 1, 2], &options.collect::<Vec<_>>().join(" "));
    (4..7).for_each(|index| _ = federation.wait_for_status(index, "configuration_number", 1));
    for index in 0..3 {
        federation.wait_for_status(index, "role", "removed");
    }
    [0, 1, 2, 4, 5, 6].into_iter().for_each(|index| federation.kill(index));
    federation
}

#[test]
fn the_last_founder_returns_to_members_that_have_never_linked_to_it() {
    // The founder's address must outlast the processes that have received it.
    let mut federation = replace_founders_of_absent_server();
    (3..7).for_each(|index| federation.start_server(index));
    federation.wait_for_members(&[3, 4, 5, 6], 1);
}

#[test]
fn a_founder_that_moves_returns_through_a_member_at_a_former_members_address() {
    let mut federation = replace_founders_of_absent_server();
    let former_address = federation.get_home(0).read_config().unwrap().peer_listen_address;
    for (index, address) in [(3, federation.get_unused_address(0)), (4, former_address)] {
        federation.move_server(index, address);
        let (home, public_address) = (federation.get_home(index), Some(address.into()));
        home.write_config(&Config { public_address, ..home.read_config().unwrap() }).unwrap();
    }
    (3..7).for_each(|index| federation.start_server(index));
    federation.wait_for_members(&[3, 4, 5, 6], 1);
}

#[test]
fn a_joiner_that_moves_returns_with_only_its_home_or_only_its_data() {
    let mut federation = TestFederation::start_with_day_duration(4, 5, 600_000);
    federation.start_joiner(4, "");
    federation.pass_proposal(&[0, 1, 2], &format_additions(&[4]));
    federation.wait_for_members(&[0, 1, 2, 3, 4], 1);
    let home = federation.get_home(4);
    let address_path = home.get_directory().join("addresses.json");
    for step in 0..2 {
        wait_until("the home has the addresses", || address_path.exists());
        federation.kill(4);
        match step {
            0 => fs::remove_file(&address_path).unwrap(),
            _ => fs::remove_dir_all(home.get_data_directory()).unwrap(),
        }
        federation.move_server(4, federation.get_unused_address(step));
        federation.start_server(4);
        federation.wait_for_members(&[0, 1, 2, 3, 4], 1);
    }

    // Neither end has an address of the other, so the cause names the command.
    federation.kill(4);
    fs::remove_file(&address_path).unwrap();
    fs::remove_dir_all(home.get_data_directory()).unwrap();
    federation.start_server(4);
    federation.wait_for_cause(4, "rampart member set-address");
    let (address, url) = (federation.get_unused_address(1), &federation.urls[0]);
    federation.run_as(4, &format!("member set-address {address} --server {url}")).expect_success();
    federation.wait_for_members(&[0, 1, 2, 3, 4], 1);
}

#[test]
fn servers_that_move_at_once_find_each_other_through_the_one_that_stays() {
    let mut federation = TestFederation::start_with_day_duration(4, 4, 600_000);
    (1..4).for_each(|index| federation.kill(index));
    for index in 1..4 {
        let (home, address) =
            (federation.get_home(index), federation.get_unused_address(index as u16));
        federation.move_server(index, address);
        let public_address = Some(address.into());
        home.write_config(&Config { public_address, ..home.read_config().unwrap() }).unwrap();
        federation.start_server(index);
    }
    federation.wait_for_members(&[0, 1, 2, 3], 0);
}

#[test]
fn a_moved_founder_returns_through_the_only_member_whose_address_it_has() {
    let mut federation = TestFederation::start_with_day_duration(4, 4, 600_000);
    federation.kill(3);
    for index in [1, 2] {
        let address = federation.get_unused_address(index as u16);
        federation.run_as(index, &format!("member set-address {address}")).expect_success();
        federation.kill(index);
        federation.move_server(index, address);
        federation.start_server(index);
        (0..3).for_each(|index| _ = federation.wait_for_status(index, "state", "current"));
    }
    federation.move_server(3, federation.get_unused_address(3));
    federation.start_server(3);
    federation.wait_for_members(&[0, 1, 2, 3], 0);
}
