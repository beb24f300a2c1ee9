# core3/04: a server above its peers' link rate never gets some events saved

Fixed. Found by an independent test of the core, by a model.

**Symptom.** One of four servers had `federation_link_bytes_per_second` 2^40, and the others 1,250,000. After a load of 8 KB events it stayed `current`,
refused every submission, and kept 2 MB of admitted events unsaved. In the simulator they were still unsaved after 200 s.

**Causes.**

1. An author took its own setting for the rate that its peers admit. Its batches expired in their queues, and its forwards were too large for them.
2. Pins should order such batches anyway. But the events of an expired batch are queued again, and formed a new batch with the same bytes. The author then had two
   entries for one header, and proposed it twice in `gc_depth` rounds. Peers exempt no such batch from the author rate, and the author kept its list of pins for good.

**Fix.** Servers announce a link rate that differs from genesis in the message `LinkRate`, and an author uses the rate that a quorum of the active servers reaches.
A new batch with the header of an unordered one is merged into that entry.

**Tests.** `queues::a_server_admits_only_what_the_link_rates_of_its_quorum_acknowledge`, `queues::the_link_rate_of_one_peer_counts_only_while_the_quorum_needs_that_peer` and
`queues::batches_far_above_the_author_rate_of_the_quorum_are_ordered_by_their_pins`.

**Cost.** One more peer message, which default settings never send. Liars that announce a low rate can hold all authors to the lowest honest setting.
A low honest setting also caused needless refusals: [fixtest5-02](fixtest5-02-link-rate-throttles.md).

**The same mistake elsewhere.** A window kept the second entry of a header for good, so an idle relay of two equal forwards stayed overloaded (simulator seed 7308900).
One completion now removes both: `window::tests::one_completion_removes_every_entry_of_a_header`.
