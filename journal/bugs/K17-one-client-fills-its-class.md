# K17: one client fills its class of requests (partly open)

**Found by** the project's own journal.

**Symptom.** Submissions without a body took all connections of writes, and other clients got 429.

**Cause.** A request held its connection for 10 s without sending anything.

**Fix.** A new request replaces the one whose body has stalled longest, after 1 s without a KiB of progress. The nginx site allows each address 1,024
open requests.

Long polls and streams still filled their class. Each connection now has a keyed hash of its address, in memory. A full class closes a connection
of the client that holds the most, and many connections of one client do not shrink the part of another.

**Open.** A sender with an address for each connection looks like as many clients. Behind the nginx site, two addresses fill the 2,048 streams.

**Tests.** `a_new_submission_replaces_a_stalled_upload_but_not_a_progressing_one`, `a_second_client_gets_half_of_a_class_that_one_client_has_filled` and
`many_connections_of_one_client_do_not_shrink_the_part_of_another`. `long_polls_from_many_addresses_leave_a_connection_of_their_class` is expected to fail.

**Cost.** Clients behind one address share 1,024 requests at the proxy, and lose connections first in a full class.
