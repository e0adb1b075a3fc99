# The main job with three stages

**Question.** `population-connected.toml` has never run. On the reference set-up, what is its worst region's p99 with one replica thread, and with [three](stages.md) and admission? Where does the time go now?
One machine cannot answer: 38 replicas and 100,000 sockets saturate its 32 cores.

**Smallest set-up.** 38 voters, 3 joiners, 11 machines for the banks and one that merges the records, with 4 cores each.
