# client-20: an idle mirror warned of a rollback

Fixed. An independent test by a model found it.

**How it showed.** A mirror that had all entries answered `pending` to a member's newest certificate, and reported `unreached_certificate` until the next entry.

**Cause.** The comparison used commit indexes, and a mirror downloads no empty commit.

**Fix.** A mirror has reached a certificate of its epoch with its own size and root, both when it is presented and when it is pending. Members still compare indexes, because they sign them.

**Test.** `member_changes::evidence::an_idle_mirror_has_reached_the_certificate_of_an_empty_commit`.

**Cost.** None.
