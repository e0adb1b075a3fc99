# The peak of 0.4.0 on separate machines

**Question.** On one 32-core machine, `peak.toml` has a p99 of 350 to 390 ms in most seconds, and about 1 s while all 38 replicas wait for [their shared disk](disk-bursts.md#the-hosts-writeback).
Does that tail disappear with a disk per replica? And what do the new pacer and timeouts cost or gain where cores are idle and links lose packets: at peak, with a silent leader, and with a lost coordinator?
One machine can show neither, since its disk and its CPU pressure are shared.

**Smallest set-up.** The goals are stated for the [reference set-up](../docs/performance.md#method): 38 voters, 3 joiners and 5 machines for banks, with 4 cores each.
