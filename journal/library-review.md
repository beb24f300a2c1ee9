# The code against its libraries

## Problem

Tests show that our calls work, not that they meet each library's preconditions. A model that had written none of the code
read every use of cryptography, TLS, decoding and the file system against the libraries' source: `blst` 0.3.17, `borsh`
1.9.0, `commonware-cryptography` and its `curve25519` crate 2026.10.0, and `rustls` 0.23. This is not an outside audit.

## Mismatches

Each test failed before its fix.

| Assumption | Fact | Effect | Fix | Test |
|---|---|---|---|---|
| `POSIX_FADV_DONTNEED` evicts its range | It keeps a folio that the range covers in part. On ext4 under Linux 7.3, 448,576 bytes of the range stayed cached after 512 KiB writes, and 2,112 after 400 B writes | After a failed `fdatasync` and a restart, blocks just after the snapshot were read from the cache and served as durable | Evict the newest segment from offset 0 | `block_of_a_failed_fsync_is_not_recovered` |
| Borsh's limits bound a decoded message | It limits only the first allocation. An edge group has 36 bytes encoded and 296 decoded | A 2 MiB vertex from a member took about 17 MB (computed), while its queue was charged 2 MiB | Refuse more than 1,000 groups while decoding | `vertex_with_more_edge_groups_than_any_gc_depth_does_not_decode` |
| The ceremony's steps can be repeated | Keys, the stored review, `config.toml` and `genesis.json` were written in place, the last two without fsync | A full disk or a crash left a partial file that every repetition refused. A power loss could lose the name of `keys/` | Temporary file, fsync, rename, fsync of the directory; new directories are synced into their parents | `steps_can_be_repeated_after_a_partial_write` |
| A mapped file never changes | `write_account_file` truncated an existing file | Wrong ages or `SIGBUS` in a process that had mapped it | Rename over it | `mapped_account_file_survives_its_replacement` |

The directory fsyncs have no test, because no test here can cut the power of a real file system. `finish` now also checks
its copy of the account file, since the source is in a directory that others can write.

## Found correct

| Subject | What was checked |
|---|---|
| Ed25519 | Single and batch verification share ZIP-215's rules. The library rejects an empty batch, and we never pass one. Namespaces carry a length byte, so no signed message begins like TLS's 64 spaces, although one key signs both |
| Two batch backends | CPUs with only AVX2 use `ed25519-zebra`, so a mixed federation needs both libraries to accept the same signatures. Both hash the received encodings, require a canonical scalar and use the cofactored equation. A test compares them with single checks on every pair of non-canonical and small-order encodings |
| Batch coefficients | The library asks for an unpredictable generator, and ours is a hash of the whole batch. That departs from its text but not from its argument: the 128-bit coefficients are fixed only after every key, signature and message, so each attempt of a forger succeeds with probability 2^-128 |
| Small-order keys | Refused in registrations, imported accounts, descriptors and genesis. Other events from such a key get `unknown_account`; the `Application` trait now says so |
| BLS | The tags are the IETF ones for G1 signatures with proof of possession. Every verification checks the signature's subgroup. `key_validate` refuses infinity. `deserialize` checks only the curve, which suffices for shares because the combined result is checked and is unique. A share is blamed only after it fails alone |
| TLS | Both verifiers pin the key and verify the handshake signature; the dialer then checks which member answered. Client authentication is mandatory, and resumption is off at both ends. rustls renews AES-GCM keys by itself. No test had presented a member's public key without its secret key, or no key, or tried to resume: three do now |
| Borsh | `from_slice` refuses trailing bytes, no message type is recursive, and a false length allocates at most 1 MiB before the link closes. Server sets have several encodings, but a vertex's digest is computed from its re-encoding |
| TypeScript client | `@noble/curves` 2.5.2 in ZIP-215 mode hashes the received encodings of the key and of `R`, so it accepts what servers accept. BLS points at infinity are refused |
| Merkle proofs | `tlog_tiles` asserts its size preconditions and copies the proof at each level; sizes and proof lengths are checked before each call |
| Data directory | Names are synced before anything refers to them, truncation is synced, and a failed write or fsync is never retried by the same process. The write-ahead log already evicted whole files; it now has a test. The payload store is synced before a group refers to it, and is evicted whole at a start |

## The key generation

Verdict: sound against `f` participants that are faulty from the start, assuming that Boneh-Franklin encryption with the
Fujisaki-Okamoto transform resists chosen ciphertexts and that BLS is unforgeable. The argument is informal.

1. **Agreement.** A result needs an approval from everyone, each approval names every dealing, and a home signs one review
   for a plan. So no broadcast channel is needed.
2. **Correct shares.** Each approver has checked the sum of its shares against the sum of the commitments, which is in the
   subgroup. Errors of two cheaters that cancel leave a correct share.
3. **No chosen key.** Dealings carry no proof of knowledge, so the last dealer can subtract the others' commitments. But it
   must then encrypt matching shares to at least `f + 1` honest participants. Those values determine the sum of the
   cheaters' polynomials, so the cheaters know that sum. They cannot adapt an honest ciphertext instead: its identity
   names the dealer, and decryption re-derives the randomness. `last_dealer_that_chooses_the_coin_key_is_attributed` tries it.
4. **Secrecy.** The secret is thus an honest secret plus an offset that the cheaters know. A BLS signature under the sum
   gives one under the honest part, so a forged coin is a BLS forgery. The offset can bias the public key, but no coin.
5. **Complaints disclose nothing.** An honest complaint opens one share of a dealer that has cheated, and ends the plan.
   A decryption key is a signature under a tag that nothing else signs.
6. **No framing.** Every fault except absence rests on the culprit's own signature for this plan.

Three weaknesses are in the procedure, and `docs/founding.md` now states them. Whoever relays the files can get honest
participants excluded as absent. A cheater can let only some operators finish. And the ciphertexts are public for ever while
shares are never refreshed, so `f + 1` key files, stolen at any time, give the coin.

## Left as it is

- A start does not repeat `verify_genesis_keys` (2 ms a server). `finish`, `genesis verify` and `audit` run it, and every
  signature covers the genesis, so a server with an altered file cannot join.
- Queues are still charged a vertex's encoded size. One vertex now takes at most 296 KB, but a flood of them takes 8 times
  the 32 MiB that the queues share.
- A read error or an outside truncation of a mapped file ends the process with `SIGBUS`.
- Release builds abort on a panic, so `catch_unwind` halts a server only in test builds. Both stop all signing.
- Secret keys are not erased from memory.

## Second review: the latency and overload work

Another model that had written none of it read the product's changes after commit 8029094. It found no way to lose data, fork the
log, or cause a panic or unbounded memory. The commit rule is in `short-wave-review.md`.

**One finding.** Waste scores are in memory, and others can put duplicates in an honest author's batches. Such an author forgot its
restriction on a restart or catch-up, while its peers ignored its larger batches for up to 2,048 rounds. Each would have waited for
the GC round. This was found by reading and not measured. Peers now send the restriction when it starts and on each new link, and
the author obeys `f + 1` of them (`a_restarted_author_learns_its_restriction_from_f_plus_one_peers`). Storing the scores would not
have covered catch-up.

| Found correct | What was checked |
|---|---|
| Shares | A share leaves only after a group commit that started after its signing. Records written ahead precede that group in one queue |
| Writing ahead | Such a group clears the log's `is_incomplete` flag, but the `recovering` record is always in the first group |
| The log's fsync | Nothing is appended while it runs. Readers, receipts and days follow its completion. Peers may get certified entries earlier, which is harmless |
| Released batches | Only once the stored log holds them, and never with a second claim |
| Aggregates and coins | Verified with the subgroup check, and a coin also for its canonical encoding. Only the authenticated sender of an invalid one is ignored. Windows bound both, and neither is needed for progress |
| Pauses, announcements, probes | A pause affects only its sender. Announcements are bounded by `gc_depth` times `n` sets. A failed probe requeues nothing |
| `O_DIRECT` | It promises no durability, and `fdatasync` always follows; ext4 flushes the device even without dirty pages. The known collisions with buffered I/O need concurrent writers, and each file has one. A server never forks. XFS and tmpfs were neither read nor run |
| `SCHED_IDLE` | Idle threads start no thread, and the systemd unit does not filter the call |
| `tape-sha256` 0.2.2 | Clients now choose the lengths in its lanes. Six x86-64 and portable backends matched `sha2` on 689,952 messages of mixed lengths. The ARM backends were not run |
| Ed25519 | The batch code is unchanged |
| `forwarded_events_that_only_accomplices_acknowledge_are_sent_elsewhere` | A failed probe could satisfy its first wait, but the test still fails when failed forwards are not requeued |

**Upgrade.** Four servers of commit 8029094, two with `write_payload_once`, were killed under load with 332,232 stored entries, a
snapshot and six ended days. Both builds' audits gave the same root. Both then resumed from copies of those directories, and
recomputed the same 2,438 further entries from the write-ahead log. The last 239, less than a round's load, came in another order,
as expected of commits that need new vertices. The new build then saved 64,073 events without a violation, and passed the audit.

**Left as it is.**

- Liars that copy honest batches into earlier slots can get just under a majority of the authors restricted. That lowers capacity, and was not measured.
- `saturated-uplinks.toml` passes with a faster link than it first had (`catch-up.md`). Live batches take a larger share of it than they did then, but the original scenario fails.

## Third review: epochs, log repair and the API's shares

A model that had written none of it read the changes after commit 920c0be to the signed messages, the handshake, the resume, the
data directory, skipped signature checks and the HTTP listener. It read the server loops of `hyper` 1.13.1 and `h2` 0.4.21, and sent raw
HTTP/2 frames to a release build on loopback. No library's version has changed, nor has the code that calls Ed25519, `blst` or `rustls`, so it read
only those calls' new arguments. This is not an outside audit.

**One mismatch.** We took `max_concurrent_streams` and the API's shares for a bound on HTTP/2's memory. But a stream that its client
resets leaves that count and still gets a task, a request that no share admits gets one too, and a connection's table of streams
lives until its last task ends. The tasks run only after every other ready connection has had its turn.

| Peak anonymous memory, one run each | 300 connections, resets | 3,000, resets | 3,000, long polls |
|---|---|---|---|
| Before | Over 6,000 MiB in 3 s | Not run | Not run; 1,653 MiB with 300 |
| Peak streams as one more class of the share table | 1,167 MiB | Over 6,000 MiB | 5,297 MiB |
| A semaphore that the last task releases | 843 MiB | 4,601 MiB | 3,691 MiB |
| Chosen: also charge the streams beyond the limit, and poll no HTTP/2 connection until they are freed | 297 MiB | 247 MiB | 298 MiB |

The share table releases a connection's part when it closes, before its tasks end. The semaphore missed that `h2` decodes a whole socket buffer
before it yields one stream. The test is `cancelled_http2_requests_of_many_connections_take_bounded_memory`. The cost: a flood can get other busy HTTP/2
connections closed, and with 3,000 flooders a new one was not answered in 30 s. HTTP/1.1 answered within 0.2 s of the flooders' disconnection.

| Found correct | What was checked |
|---|---|
| Ed25519 | Pooled vertices and the API's staged checks call the same batch functions, and the stages never pass an empty request |
| Skipped checks | `q` acknowledgers and `q` verifiers share `f + 1` servers. Acknowledgements are counted for the version that they name. An endorsement needs a check by this process, so a batch from the write-ahead log is checked again |
| Epochs | Vertex and coin messages have the epoch at a fixed offset, and checkpoints in `commit_index`. Day certificates have none. That is harmless, because an honest server carries only one for its own proof, and C5 needs `f + 1` carriers |
| TLS | The epoch is compared after authentication, inside the encrypted hello |
| Resume | The signed plan, the write-ahead log and `epoch.json` are synced, in that order, before the share is written |
| Log repair | A detached copy and its name are synced before the segment is shortened, and deleted only once the log is durable past it |
| No-follow | Files of `data/` open with `O_NOFOLLOW`; other files are replaced by a rename, which follows no link |
| HTTP/2 | Bodies of requests that ignore them are discarded: 390 MB sent took 3 MiB. Floods of `CONTINUATION` and one-byte `DATA` frames close the connection |
| `const-hex` | It accepts a `0x` prefix, which the length check excludes |

**Left as it is.**

- 4,096 connections that send three bytes keep out further HTTP/2 clients until their timeout. `docs/api.md` now says so.
- While no signer has a stored or replayed commit, an untrusted export selects the commit rules of a resume. The legacy ones order a batch on a
  majority, which need not include an honest verifier. This was found by reading, and concerns only a federation without a first commit.

## Fourth review: the batch verifier, the resume's files, health and the clients

A model that had written none of it read the changes after 920c0be to `rampart-types`, the data directory and its detached files, `rampart resume`, `health/` and both clients.
It did not read the libraries' source again. This is not an outside audit.

**One mismatch.** `Path::exists` reports every error as absence. An I/O error on `epoch.json` or `signed-plan.bin` therefore read as "no resume has happened". Both now stop. No test
produces such an error.

| Found correct | What was checked |
|---|---|
| The AVX-512 batch verifier, at `c245af9` | By reading: the bounds of limbs and of signed digits, the square root, the addition formulas, the widths of scalar products, `s < l`, the cofactor, and ZIP-215's encodings |
| Epochs | A message of epoch 0 has the bytes of release 0.1.0 |
| TypeScript | The sum of keys refuses infinity and is checked for its subgroup. Odd or invalid hex throws |
| Files that people edit | Variants of `config.toml`, `genesis.json` and the account table, with other encodings, line ends, delimiters and number formats: none is misread, and each refusal names its cause |

The same model wrote the HTTP/1 loop that replaced hyper's, so that code has had no independent review. `tests/api_cluster/http1.rs` covers its framing rules.
