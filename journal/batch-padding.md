# Padding in batches

**Problem.** Voters did not look at a batch's commands, because execution drops the invalid ones. A lying leader could so add 2 MiB to every batch. Every region
must receive each batch before it executes the next cut, so one liar in the smallest region filled all links, and all five regions refused writes.
The tests asked whether an invalid record can change the *ledger*. None asked what it costs.

| field | free padding | rule now |
| --- | --- | --- |
| commands | 2 MiB: malformed, replayed, repeated before the first copy executes, or variants of one sequence number | charged to the leader: 8 KiB/s, with a burst of 520 KiB |
| a member's own commands | 256 KiB each, validly signed | useless above 4 KiB |
| requests | 4 MiB of replays, correctly marked as duplicates, for the five minutes of their lifetime | each request has a new transfer |
| requests of a suspended bank | 4 MiB, with that bank's help | voters abstain from 2 s after they execute the suspension |
| restart nonces | 4 KiB | one per voter |

**Options for commands.**

- *Reject a batch with a command that does not decode.* That passes the first test, but a replay of any large operators' command does the same harm.
- *Reject every command that execution would drop.* Voters execute at different times, so a correct leader that is one cut behind would lose its role.
- *A budget per leader* (chosen). A correct leader's races cost a few hundred bytes. Past the budget a voter abstains rather than rejects, since it may be the one that is behind.
  The leader timeout then replaces a liar.

A budget alone would let a lying *follower* get a correct leader replaced: it can sign any number of valid commands with one sequence number, and send them all.
The pool therefore holds one command per scope and sequence number, and none while the own chain holds one that has not executed.

**Not bounded.** Voters do not enforce the batch interval, so a liar can propose empty batches as fast as its cluster agrees.
