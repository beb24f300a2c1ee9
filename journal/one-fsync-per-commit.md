# Store entries once, after their certificate

## Problem

The starting design fsyncs a commit's entries, signs the checkpoint, and fsyncs again for the certificate.
That is two fsyncs a commit beside the write-ahead log's one a round, and it gives the log an uncertified tail.
Every index would have to roll that tail back, or a restart would have to resume from an uncertified checkpoint.

## Options

1. Keep the tail across restarts. The store needs two heads, and catch-up must merge with the tail.
2. Drop the tail at a restart. Then the first fsync protects nothing.
3. Keep executed commits in memory, and send the checkpoint share through the write-ahead log's group commit.

## Choice

Option 3. The purpose of the first fsync is that a signer can still produce the entries after a power loss.
The group commit that releases a share holds every vertex that decided the commit and every batch that it
orders, and they are pruned only after a certificate at or above it is stored. So the signer recomputes the
same entries from its own disk. The share was going to wait for the next vertex's write anyway, so this costs nothing.

The store then holds certified entries only, and live commits and catch-up append through the same call.

## What it made harder

A certificate can now exist while no honest server has *stored* its entries. A first draft stopped delivering
commits during catch-up. With that, signers that restart and then see the certificate would all wait for a download
that nobody can serve. So consensus keeps computing commits during catch-up, and a stalled server broadcasts
a certificate that it cannot reach, so that its signers store it.

## Later change

The share now has a group commit of its own unless the disk is slow; see `share-aggregators.md`.
