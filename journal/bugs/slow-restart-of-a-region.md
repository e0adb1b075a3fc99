# A region whose 13 voters all restarted had no receipt for 13 s

**Found by** an independent, model-run test under load, once.

**Repetition.** We killed all 13 voters, in a network of 21 replicas on 6 cores, and started them together. The first receipt came 10.4 s after that.
About half of it passed before a quorum of the JVMs had started. The rest went to the restart protocol and two changes of leader, in code that was not compiled yet.

**No change, and no test.** The promised 10 s count from the return of the quorum, and the independent checker found no violation. Voters that share a few cores start slowly.
