# A policy's vote is its own record, and absences count observed time

## Problem

A quorum of 267 volunteers will not confirm each removal of a dead server and each upgrade, so servers must vote by [local rules](../docs/membership.md#votes-by-policy).

## Changes to the design

| Design | Flaw | Rule |
|---|---|---|
| A policy sends `vote`, and the latest vote counts | A faulty relay can hold the policy's event, and order it after the operator's `no` | `policy_vote` counts only if the member has not voted |
| `vote_with` needs the age of a vote | The control state would need a day for each member and proposal | Each server measures how long it has seen the majority |
| `vote_with` names members | A replacement can take a name | It takes member IDs |
| No policy lowers `min_member_count` | Beside an addition, an unchanged value replaces the automatic increase | No policy sets it |
| Absence is the time without a vertex | A follower sends none, and a server that is cut off misses everyone | Followers are present, and only the time as a current voter counts |
| `quorum_margin_low` at `f / 2` | With four members that is 0 | It is rounded up, and includes excluded members |

The counts are durations, and not days of the log. A server can then add them up across restarts without knowing which days it has missed.
A stored count is used only after the process has watched for one freshness bound, because the member may have returned meanwhile.
