//! Writes the genesis file and the homes of a development federation.

use super::{Cluster, FederationSpec, TEST_ACCOUNT_AGE};
use crate::output::create_progress_bar;
use anyhow::{Context, Result, ensure};
use rampart_server::{Home, files::read_json, generate_seed};
use rampart_storage::{atomic_file::replace_file, write_account_file};
use rampart_types::{
    AccountKey, ImportedAccounts, ServerIndex,
    crypto::{AccountSigner, deal_federation},
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;
use std::{fs, path::Path};

/// The number of accounts between two updates of the progress bar.
const ACCOUNT_CHUNK_SIZE: usize = 4096;

/// Creates the federation of `spec` in `directory`, and starts no server.
///
/// All homes share one genesis file and one account file through hard links. `cluster.json` is
/// written last, so a directory that has one is complete.
pub fn create_federation(directory: &Path, spec: &FederationSpec) -> Result<Cluster> {
    spec.validate()?;
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let api_urls = spec.addresses.iter().map(|addresses| format!("http://{}", addresses.api));
    let cluster = Cluster::new(directory, api_urls)?;
    // The shared files have the names that they have in a home.
    let shared = Home::new(directory);
    let homes = cluster.servers.iter().map(|server| server.home.clone());
    for path in homes.chain([shared.get_genesis_path(), shared.get_accounts_path()]) {
        ensure!(!path.exists(), "cannot create a federation: {} exists already", path.display());
    }

    let seed = spec.seed.map_or_else(generate_seed, Ok)?;
    let accounts = create_account_file(spec, &shared.get_accounts_path())?;
    let rng = &mut ChaCha20Rng::from_seed(seed);
    let (genesis, secrets) =
        deal_federation(cluster.servers.len(), spec.parameters.clone(), accounts, rng);
    shared.write_genesis(&genesis)?;

    let all_indexes = || cluster.servers.iter().map(|server| server.index).collect();
    let indexes: Vec<ServerIndex> = spec.local_indexes.clone().unwrap_or_else(all_indexes);
    let progress_bar = create_progress_bar("Creating homes", indexes.len() as u64);
    indexes.into_par_iter().try_for_each(|index| {
        let record = &cluster.servers[index.as_usize()];
        let home = Home::create(&record.home, &spec.build_config(index)?)?;
        home.write_secrets(&secrets[index.as_usize()])?;
        link_file(&shared.get_genesis_path(), &home.get_genesis_path())?;
        if genesis.accounts.is_some() {
            link_file(&shared.get_accounts_path(), &home.get_accounts_path())?;
        }
        progress_bar.inc(1);
        anyhow::Ok(())
    })?;
    cluster.write()?;
    Ok(cluster)
}

pub(super) fn link_file(original: &Path, link: &Path) -> Result<()> {
    fs::hard_link(original, link).with_context(|| format!("cannot link {}", link.display()))
}

fn create_account_file(spec: &FederationSpec, path: &Path) -> Result<Option<ImportedAccounts>> {
    match (spec.test_account_count, &spec.account_cache_directory) {
        (0, _) => Ok(None),
        (count, None) => write_test_accounts(path, count).map(Some),
        (count, Some(cache_directory)) => copy_cached_accounts(cache_directory, path, count)
            .with_context(|| format!("cannot use the account cache {}", cache_directory.display()))
            .map(Some),
    }
}

fn copy_cached_accounts(
    cache_directory: &Path,
    path: &Path,
    count: u64,
) -> Result<ImportedAccounts> {
    let cached_path = cache_directory.join(format!("test-accounts-{count}.bin"));
    // Written after the account file, so it also marks that file as complete.
    let description_path = cached_path.with_extension("json");
    fs::create_dir_all(cache_directory)?;
    let cache_lock = fs::File::open(cache_directory)?;
    cache_lock.lock()?;
    if !description_path.exists() {
        let description = write_test_accounts(&cached_path, count)?;
        replace_file(&description_path, &serde_json::to_vec(&description)?[..])?;
    }
    replace_file(path, fs::File::open(cached_path)?)?;
    read_json(&description_path, "account file description")
}

fn write_test_accounts(path: &Path, count: u64) -> Result<ImportedAccounts> {
    let progress_bar = create_progress_bar("Deriving accounts", count);
    let mut accounts = vec![(AccountKey::default(), TEST_ACCOUNT_AGE); count as usize];
    accounts.par_chunks_mut(ACCOUNT_CHUNK_SIZE).enumerate().for_each(|(chunk_index, chunk)| {
        for ((key, _), index) in chunk.iter_mut().zip(chunk_index * ACCOUNT_CHUNK_SIZE..) {
            *key = AccountSigner::for_test_account(index as u64).get_account_key();
        }
        progress_bar.inc(chunk.len() as u64);
    });
    write_account_file(path, accounts).with_context(|| format!("cannot write {}", path.display()))
}
