# JVM options

**Method.** Twelve replicas in three regions on a virtual machine of 8 cores, at 15,000 transfers/s on tmpfs, with 25 s of warm-up and 25 s
measured. Each variant ran once or twice, on different machines whose speed varies, so only large differences count.

| option | observation |
| --- | --- |
| default inlining | At 20,000 transfers/s the compiler still took 2.2 to 2.6 of the 8 cores after 45 s, and the network did not catch up. |
| `MaxInlineLevel=5`, `FreqInlineSize=100` | 0.8 to 1.5 cores |
| `MaxInlineLevel=3`, `FreqInlineSize=50` (chosen) | 0.55 to 1.0 core, and 0.4 to 0.6 at 15,000 transfers/s. Level 2 gained nothing more. |
| no loop optimizations or escape analysis (chosen) | 0.3 core, and 321 to 336 CPU-s per run against 334 to 392 |
| Serial collector | Young pauses of 35 to 60 ms at the median, up to 230 ms |
| G1 with a 5 ms goal (chosen) | 4 to 11 ms, up to 70 ms |
| ZGC, Shenandoah | No visible pauses, but 790 MB resident, and more CPU in the warm-up |
| start-up cache | 407 CPU-s per run without it, 365 with it on the same machine |
| compiler threads at low priority, other compile thresholds, compact headers | No clear effect |

Without escape analysis, a sort that created two keys per comparison became an allocation storm. It now compares the rows directly.

With 38 replicas on 32 cores, the collector's threads spent up to 1.4 cores in the kernel, touching new pages during pauses. With a
pre-touched heap and one collector thread per replica that fell below 0.1, and no pause after the warm-up passed 33 ms.

Pre-touching had a cost that only `churn.toml` showed. Backfill chunks were humongous objects, so the joiner and the replicas that served it grew
their heaps to the maximum, and touched the new pages inside one pause. Each join stalled its region for about 600 ms, and p99 was 550 ms against
326 ms without changes. Larger regions and a weaker wish to grow ended that, but remark pauses then took up to 430 ms. The first guess,
class unloading, was wrong: with it off they reached 850 ms in `peak.toml`, whose p99 was 1,588 ms. The remark pause also grows the heap until 40% is
free. The heap now starts at 512 MB and grows only when it is full. The price is that an idle replica is resident with about 650 MB.

## The parallel collector

G1's log showed a pause of 6 to 8 ms every 0.45 s on every replica, each copying about 6 MB. A transfer depends on about twelve single
processes, so a quarter of the transfers met a pause. Nearly all of those bytes were the blocks of recent entries, which are now reused. The live
heap then turned out to be 45 MB, not the 110 MB that G1 reported after its mixed collections.

The method is that above, at 16,000 transfers/s on disk and on three machines. Each cell lists single runs, one per machine. The machines were
too noisy to rank the options by latency: the same build had a p99 of 375 ms on one and 612 ms on another.

| variant | pauses in 12 replicas, after the warm-up | median pause, ms | longest, ms |
| --- | --- | --- | --- |
| G1 as before, new blocks | 366, 427, 414 | 5, 6, 6 | 33, 25, 35 |
| G1, 160 MB young generation, reused blocks | 44, 39, 42 | 11, 10, 10 | 44, 21, 22 |
| parallel, the same, not pre-touched | 54, 51, 51 | 17, 17, 17 | 74, 55, 54 |
| parallel, the same, pre-touched | 60, 52, 57 | 6, 8, 8 | 30, 22, 26 |

With 38 replicas the collector's threads fell from 0.7 core to 0.1. The choice is the parallel collector with 256 MB pre-touched, 96 MB of
them young, which grows to 592 MB before its first full collection. That keeps a replica under 768 MiB resident; a joiner needs
100 MB more during its backfill. The price is a full collection whenever the old generation fills.

`MaxInlineLevel=9` with the same size limits had a lower median than level 3 on both machines that ran both (231 against 251 ms, 290 against
368 ms), for no more compiler time. Level 15 with larger limits and escape analysis took 40% more compiler time during the warm-up.
`AOTCompileEagerly` and compiling without traps (`PerMethodTrapLimit=0`) showed no clear gain. With 38 replicas and a load that jumps from 63 to
40,000 transfers/s, eager compilation had a p99 of 2,412 ms against 711 ms, in one run each.

## Compiling in the same second

About 20 s after the load began, every run had one second with a p99 of 550 to 750 ms. We blamed the first snapshot, and then the return of the
coordinator. A profile in windows of 1 s showed the optimizing compiler at 7.3 cores instead of 3. Compiled code reports a method's count only every
1,024 or 2,048 calls, so the methods that run once per batch all reached their first check together, in all 38 replicas.

| option, one run each on 31 cores | result |
| --- | --- |
| compile thresholds at a fifth | The slow second stayed. |
| compiler threads at nice 10 | It stayed, and the warm-up took longer. |
| a check every 128 calls in tier 3 | It stayed. |
| a check every 128 calls in tiers 2 and 3 (chosen) | It is gone, in three runs. |

`AlwaysPreTouch` also gives each replica a private copy of the 67 MB start-up cache, so `ArchiveRelocationMode=0` shared nothing.

## Collectors on separate machines

On the reference set-up at peak, one run each, the worst region's p99 was 386 ms with the parallel collector, 386 ms with G1 and about 600 ms with Shenandoah. The parallel collector stays.

Its full collection took 125 to 155 ms, about every two minutes, with an old generation of 192 MiB. The limit is now 320 MiB. **That makes the pause rarer and does not remove it:** it now falls after the end of
`peak.toml`, so only longer runs show it.

## The banks' collector

The banks' process of `bench-host` crashed on one of 59 machines, with a segmentation fault in the marking loop of generational Shenandoah (Temurin 25.0.3). It now uses that collector without generations.
During `peak.toml` on 12 cores, its threads then take 0.10 to 0.11 core instead of 0.06 to 0.09, and the whole process 1.0 to 1.1 either way. That is one run each, of 70 s; higher rates were not compared. Replicas never used Shenandoah.
