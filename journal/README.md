# Journal

Each file records one design decision: the problem, the options with their numbers, and the wrong guesses.
[bugs](bugs) has one file for each bug.

- [A mirror is the ledger with HTTP in place of peer links](mirrors.md)
- [Reads of a server that may have missed an erasure order](unconfirmed-reads.md)
- [A server that cannot confirm its log serves no entries](unconfirmed-reads.md)
- [A second reading of the tests that changed since 0.4.0](review-of-changed-tests.md)
- [A stall must not feed itself](retried-events.md)
- [A switch replaces only the consensus machine, and repeats the start-up handshake](switch.md)
- [Accounts in memory](account-tables.md)
- [Admission and forwarding under slow rounds](admission-under-slow-rounds.md)
- [Admission, forwarding and replies, tuned together](admission.md)
- [Benchmarks of 0.1.0](benchmarks-0.1.0.md)
- [Bottlenecks at 400 servers](wide-area.md)
- [Bounds for vertices in place of heuristics](vertex-bounds.md)
- [Bounds on what flooders put on a link](flood-bounds.md)
- [Catch-up: what a chunk is checked against](catch-up.md)
- [Clients' evidence](clients-evidence.md)
- [Commit with short waves](short-waves.md)
- [Comparison with Mahi-Mahi, Tusk and Bluestreak](peer-comparison.md)
- [Day proof retention](day-proof-retention.md)
- [Development clusters](development-clusters.md)
- [Feed cursors: a tree head instead of a position](feed-cursor.md)
- [Figures of earlier releases](earlier-figures.md)
- [Filters use columns for each stripe and postings for each segment](filters.md)
- [Flooders with faster links, and the onset of missing acknowledgements](downlink-floods.md)
- [Floods beside a server that is short of CPU time](floods-on-slow-hosts.md)
- [The search for invalid shares](invalid-shares.md)
- [Flooded holders of partial batches](full-uplinks.md)
- [Flooding](flooding.md)
- [Follower mode and freshness by reports](followers.md)
- [The last server on a slow host](slow-hosts.md)
- [A slow server does the quorum's work first](quorum-work-first.md)
- [Independent check of the promises](promise-check.md), and [of those of release 0.4.0](promise-check-0.4.0.md)
- [Late authors](late-authors.md)
- [Limit authors whose batches others have to upload](partial-batches.md)
- [Log damage](log-damage.md)
- [Log store: one sync, derived indexes](log-indexes.md)
- [The resume's decisions are in the core, and the simulator runs them](resume-machine.md)
- [A policy's vote is its own record, and absences count observed time](vote-policies.md)
- [Members change without a restart, because everything outside one DAG is indexed by member ID](member-changes.md)
- [Migrating formats 2 to 4](migration.md)
- [More submissions than the API can take](api-overload.md)
- [Old copies of disks](old-disks.md)
- [One failover policy for both clients](client-failover.md)
- [An independent test of the failover policy](client-failover-test.md)
- [When a claim of later signers counts](proven-claims.md)
- [One server's CPU against its roofline](cpu-roofline.md)
- [One static author rate, and fetches that do not collapse](author-rate.md)
- [One lagging server beside liars that acknowledge nothing](exposure-stall.md)
- [Order a batch on a majority of acknowledgements](acknowledgement-threshold.md)
- [Order a batch on a quorum, and endorse it when the quorum is slow](quorum-ordering.md)
- [Overload](overload.md)
- [Pacing and parent selection](pacing-and-parent-selection.md)
- [Pacing by CPU time](pacing-by-cpu-time.md)
- [Pacing for a distant server](pacing-for-distant-servers.md)
- [Parameters are hashed by name, and a configuration by its difference](configurations.md)
- [Peer links](peer-links.md)
- [Quotas for accounts](account-quotas.md)
- [Relays and links under valid floods](relay-fairness.md)
- [Removing each wait of the proposer and the fetcher](waits.md)
- [One holder of hidden vertices](sole-holder.md)
- [Repair under attack](repair-under-attack.md)
- [Repairing a few twins](few-twins.md)
- [Resume in a new epoch](resume.md)
- [Review of changes of configuration, the resume and vote policies](membership-review.md)
- [Review of consensus](consensus-review.md)
- [Review of the redesign](redesign-review.md)
- [Review of the short-wave commit rule](short-wave-review.md)
- [Resumes beside changes of members and keys](resumes-and-changes.md)
- [Seals and snapshots derive from the entries, apart from execution](sealing.md)
- [Pruning rests on one way to fetch a sealed stripe](pruning.md)
- [Second review of the redesign](second-review.md)
- [Segments of self-describing records](segments.md)
- [Send checkpoint shares through aggregators](share-aggregators.md)
- [Servers that stayed behind](lagging-servers.md)
- [Shares of the API](api-shares.md)
- [Signature verification and the coin](signature-verification.md)
- [Seeds run faster, and the remaining stalls are backlogs of seals](simulator-throughput.md)
- [Simulation](simulation.md)
- [Spreading a hot server's payload](hot-servers.md)
- [Store entries once, after their certificate](one-fsync-per-commit.md)
- [Storing a day's progress](day-progress.md)
- [Orders: erasing a body on all servers](orders.md)
- [Stubs: rejected bodies, local erasure and the work of registrations](stubs.md)
- [Submissions, receipts and streams over HTTP](api-transport.md)
- [Sustained runs of the simulator](sustained-simulation.md)
- [Tests that failed at random](flaky-tests.md)
- [The TypeScript client](typescript-client.md)
- [The baseline](baseline.md)
- [The bytes and writes of a round](round-traffic.md)
- [The candidate set](candidate-set.md)
- [The code against its libraries](library-review.md)
- [The control state is bounded by members, and restored from two unverified copies](control-state.md)
- [The cost of a request at a public server](public-server.md)
- [The flood bounds at 400 servers](floods-at-400-servers.md), and [what floods cost there](request-floods.md)
- [Where the time goes at full size](time-at-full-size.md)
- [The check of release 0.5.0](release-check-0.5.0.md)
- [Reno only for lossy connections](congestion-control.md)
- [The speed of the clients beside frozen servers and on slow links](client-speed.md)
- [Shards reach their store through data/, and an export is one object a segment](stores.md)
- [The default draw has every feature, and weakened tests are restored](seeds-and-fuzzing.md)
- [The founding ceremony](founding-ceremony.md)
- [The load generator and its history](load-generator.md)
- [The onset of equivocation](equivocation-onset.md)
- [The redesign on 400 real servers](wide-area-redesign.md)
- [The replay set](replay-set.md)
- [The resume state is the leaders of one wave](resume-state.md)
- [The time of a refusal](refusal-time.md)
- [Three round intervals](round-intervals.md)
- [Twins that one honest server references and its peers refuse](twins.md)
- [What a round costs the consensus machine](round-cost.md)
- [What limits 100 servers on one machine](one-machine-limits.md)
- [Where a server's CPU time goes at 400 servers](server-cost.md)
- [What one event costs a server](event-cost.md)
- [What a server spends: disk, memory and CPU time, item by item](cost-accounts.md)
- [What the nginx site stores and publishes](proxy-site.md)
- [Why floods are slow on real servers](floods.md)
- [Write-ahead log: recycled files](write-ahead-log.md)
- [Writing each payload once](payload-written-once.md)
- [Years in minutes, and replacements on several hosts](years.md)
