# The main job with verification on all voters

**Question.** Since [the last runs](main-job-with-stages.md), all voters verify signatures, banks get shares, replicas use G1, roles avoid slow machines, and a change of epoch costs less.
On the reference set-up, what is the worst region's p99 of `population-connected.toml` now, and where does the time go? At which rates do single signatures, large requests and instant payments stop?

One machine cannot answer: 38 replicas and 100,000 sockets saturate its 32 cores, and it has neither tenants that slow single voters nor a disk per replica.
The smallest set-up that can is the previous one: 38 voters, 3 joiners and 20 machines for the banks, since 11 were too few. One more machine merges the records.
