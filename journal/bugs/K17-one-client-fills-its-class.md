# K17: one client fills its class of requests (partly open)

**Found by** the project's own journal.

**Symptom.** Submissions without a body took all connections of writes, and other clients got 429.

**Cause.** A request held its connection for 10 s without sending anything.

**Fix.** A new request replaces the one whose body has stalled longest, after 1 s without a KiB of progress. The nginx site allows each address 1,024
open requests.

Long polls and streams still filled their class. Each connection now has a keyed hash of its address, in memory. If one client holds much
more of a class than another, the other's refused requests get an overflow of a sixteenth, which is divided by client.

**Failed and undone.** A full class closed a connection of the client with the most. A review by a model found that this punishes a NAT address or a
remote proxy: as other addresses arrive, its users lose all open streams but one, and a connection is closed below the `1 / 2k` of A21. Their requests look like
those of one flooding client, so any rule that divides a fixed limit by address does that. Only added room takes nothing from them.

**Open.** A sender with an address for each connection looks like as many clients. Behind the nginx site, two addresses fill the 2,048 streams.

**Tests.** `a_new_submission_replaces_a_stalled_upload_but_not_a_progressing_one`, `other_clients_divide_the_overflow_of_a_class_that_one_client_has_filled`,
`the_users_behind_one_address_keep_their_connections_in_a_full_class`, `the_overflow_returns_the_connections_that_other_classes_have_reserved`,
`many_connections_of_one_client_leave_room_for_a_bulk_request_of_another` and `a_second_address_gets_a_stream_and_closes_none_of_the_first` (a process). `long_polls_from_many_addresses_leave_a_connection_of_their_class` is expected to fail.

**Cost.** Clients behind one address share 1,024 requests at the proxy. Beside a dominant address, the shares' memory, the streams and the HTTP/2 connections
can exceed the figures of A17 and A19 by a sixteenth. The limit on all connections holds.
