# Stubs: rejected bodies, local erasure and the work of registrations

**Problem.** Anyone without an account could publish 16 KiB that no operator could remove. A stub has the leaf of its entry, so once
decoders accept stubs, a liar can strip any body and every proof still holds.

## Which stub is final

| Option | Decision |
|---|---|
| Every stub with a rejecting verdict | Rejected. An upgraded federation has promised to keep its earlier rejected bodies |
| The parameter of the entry's configuration, which can change both ways | Rejected. A change of parameters keeps `committee_digest`, so a client does not notice it, and would accept stubs after the parameter was unset |
| The same, but it can never be unset | Chosen. The policy is one position, and an outdated one errs only toward "withheld" |

A client fetches the chain only when it meets a rejected stub that it cannot explain. `max_body_bytes` is four parameters, because a value cannot be a map.

## Withheld bodies in a download

| Option | Decision |
|---|---|
| Store any stub, and fetch its body later | Rejected. One liar would leave a signer without bodies, and make it an honest witness of their absence |
| Request the chunk again from other sources | Rejected. With 400 servers that have all erased, that is 134 downloads in sequence (calculated), and different erasures need a merge anyway |
| Verify the chunk, then poll peers for only the missing positions | Chosen. It shares the poll of the repair, and so do the refetch after `--undo` and sealing |

In the ledger's simulated network, with 3 liars of 10 that reply in 1 ms and strip every body, a download of 3,500 entries took 834 ms instead of 87 ms.
A repair also takes a stub that fewer than `f + 1` have sent, once a quorum has answered without the body. The design lacked that rule, and the alternative is a gap that stops commits.

A feed needs no poll: it ends the page before the stub and counts that server as failed, and its hedged requests do the rest.

## Erasure

| Option | Decision |
|---|---|
| A hook in the rewrite that replaces the record | Rejected. The body is served until the rewrite ends, and a rewrite must wait while the segment has damage |
| Overwrite the record in place | Rejected. A stub can be longer than its entry, a torn write damages neighbours, and a repair can have left older copies |
| Append the stub, then rewrite without a hook | Chosen. The last record of a position counts, so readers get the stub at once, and the rewrite drops the others |

The command and the server share only files: the list in the home, and the completed erasures in `data/`. The newest segment can now shrink under
its writer, which had inferred unsynced records from a longer file; the append now reports them.

One of four servers on loopback, debug build, on a shared machine of 32 cores with a load of 170 to 360; one run each. The command includes a poll of up to 1 s:

| Segment | `rampart erase` |
|---|---|
| Three entries | 1.3 s |
| The newest, of 248 MB | 2.0 s |
| The same under 2,000 events a second | 1.8 s. All 20,060 events were saved, the slowest in 1.2 s |

**Missed at first.** Quotas counted the bytes of logged events, so the stubs of a flood by unknown keys counted too little, and it saved 19.5 MB instead of at most 9.9.
An existing test found that. They now count the signed length. The TypeScript feed awaited a server's chain inside its loop, so one liar could delay all pages by 15 s.

## Registrations

The day's count derives from the table of accounts and the last `day_end`, so no stored state has it. A client takes the `(f + 1)`-th highest reported work,
which a liar cannot raise, and adds a bit after each certified `insufficient_work`. A nonce takes 3.4 µs in TypeScript, so 15 bits take 0.1 s on average.
With 15 to 20 bits, `rampart submit` took 0.15 to 0.42 s. The simulator's default scenarios keep the rules of an upgraded federation,
because its seeds depend on the federation ID.

## Orders

See [orders](orders.md).
