# A stall must not feed itself

## Problem

On 400 servers with 133 crashed or lying, 35 to 50% of the events were refused until the load ended, and 8,700 to 24,000 executed events a second were duplicates.
The model's clients never retried, so it had not shown this. With `--hedge-server-count` it does.

## Causes

| Cause | Fix |
|---|---|
| A server broadcast every retry again | [The index of recent batches](../docs/policy.md#retried-events) |
| The real clients sent a late event to `f` servers at once, and all proposed it. The load generator sent it to one | The clients double their requests in steps, and so does the generator |
| The storage window's target was at most 4.4 s. Rounds of over 600 ms exceed that without any queue, so the window shrank in every period | The target follows the rounds to 6.4 s |
