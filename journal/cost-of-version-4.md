# What rules version 4 costs plain transfers

Version 4 adds a key mark, larger account rows, and an ID index over all regions' keys on every replica. The goal is that plain transfers lose at most 3% of their capacity.

## Large requests

`kestrel bench workloads/capacity-local.toml --rate 200000 --report-only`, on one virtual machine with 32 AMD EPYC cores and a real disk. The runs are in their order.

| commit | saved per second | worst p50, ms | refused or unknown | transfers per signature | replicas' CPU, s | wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- | --- |
| `98dc7eed` | stopped after 150 s | | | | | 885 |
| `a08f555a` | 166,675 | 2,359 | 1,332,743 | 90 | 951 | 33 |
| `98dc7eed` | 178,679 | 824 | 852,579 | 59 | 952 | 33 |
| `a08f555a` | 174,777 | 2,659 | 1,008,638 | 71 | 927 | 15 |
| `98dc7eed` | 171,400 | 1,206 | 1,143,740 | 48 | 896 | 1 |
| `a08f555a` | 193,874 | 543 | 244,791 | 55 | 939 | 2 |

The rate was a wrong guess: `98dc7eed` had saved all of it on another machine, and this one was overloaded under both commits. Every completed run also had 100 to 500 violations; those that were read are submissions without an outcome.
The ranges overlap and are far wider than 3%, so the runs exclude only a large loss.
