# The flood bounds at 400 servers

## Question

With the new bounds, 31 and 61 processes on emulated links keep a p99 near 3 s beside `f` `flood-within-rules` liars. Does that hold at 400 servers, where release 0.3.0 had
a median of 7.5 s and refused 43%? One machine cannot answer that. Its 32 cores already distort runs of 61 flooded processes, and only at 400 servers
do 266 holders answer each liar, and do three quarters of the events pass through relays.

The smallest valid set-up is 200 hosts with two servers each, because four on a host distort attacks. Attacks that still fail on one machine are not run.

A second question shares those hosts. Three attacks on acknowledgements missed 5 s at 400 servers with four on a host (K25, K26, and `batch-for-quorum,delay-acks`), and pass on one machine.
Is their cause in the servers, or in that density? A run without liars is the control, and shows whether the new storage format and the bounds have changed T1.
