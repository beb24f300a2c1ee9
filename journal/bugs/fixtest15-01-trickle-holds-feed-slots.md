# fixtest15-01: a trickling liar held the Rust feed's requests

**Found by** an independent test of the clients, by a model. After one restart of an honest server, `tail` stayed 4.3 s late beside a liar that sent 1 byte/s. It stopped if the liar had two URLs.

**Cause.** An attempt at [clients/06](clients-06-feed-on-slow-link.md) removed the total timeout of requests for one entry. Every probe is such a request, and at most `f + 1` requests are open.

**Fix.** That attempt is reverted.

**Test.** `client_faults::a_trickled_body_times_out_at_every_page_size_of_a_feed`, which replaces the test of the reverted behaviour.

**Rerun.** All entries, at most 0.02 s late. In an older feed, the liar [holds a request for 65 s](fixtest20-03-liar-extends-feed-timeout.md).

**Cost.** The feed makes no progress on a link that needs over 65 s for one entry.
