# clients/20: `submit` exceeds its timeout

Found by an independent test of the clients, by a model. With two frozen servers the command took 31
s instead of 15 s.

**Cause.** The timeout left out the genesis and signing, and servers were asked for the genesis in
sequence.

**Fix.** One deadline covers all steps. The other servers are asked for the genesis 1 s after the
first, and the first listed one that answers still decides.

**Test.** In `api_cluster/client_faults.rs`:
`commands_escape_untrusted_text_and_keep_their_exit_codes_and_timeout`. The case that showed the bug
holds. It exits with 3 after 11 s, because no server is `current` there, so nothing is signed
(client-01).

**Cost.** None.
