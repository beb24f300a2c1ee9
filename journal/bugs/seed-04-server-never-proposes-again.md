# seed-04: one of four servers follows the log, and does not propose again

- **Found by:** simulator seed 118105567. It also fails at `22841c5`.
- **How it shows:** after 205 s, server 3 has proposed no vertex since round 5, and admits no event. It downloads the log, which the others continue.
- **Open:** the cause is not traced, and no fix was tried. Whether real settings reach it is unknown.
- **Expected failure:** `seeds::a_server_that_follows_the_log_by_downloads_proposes_again`.
