# release-01: one slow host delays the last server, and a crash of `f` others (open)

Measured once at `40ecc347`; see [the seventh result](../floods-at-400-servers.md#seventh-result). It is not traced, and one machine has not reproduced it.
The worst sampled host lost about half of its CPU time. [Followers](../slow-hosts.md) need about 2 s to detect that, and a quorum of exactly `n - f` needs every server.
