# Prometheus alert rules. Scrape the replicas as job "kestrel", each with a "region" label.
# A replica can lie about its own metrics, so region-wide alerts count each instance once,
# and need the median or f + 1 of them. Scrape and evaluate every 2 s to see a gray failure within 10 s.
groups:
  - name: kestrel
    rules:
      - alert: KestrelReplicaDown
        expr: up{job="kestrel"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Restart or replace it."
      - alert: KestrelRegionDown
        expr: avg by (region) (up{job="kestrel"}) <= 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "At least half of the replicas of {{ $labels.region }} are down."
      - alert: KestrelRegionRefusesWrites
        # A replica that is joining or has left, or whose region is pending or retired, does not count.
        expr: >-
          quantile by (region) (0.5, min by (region, instance) (kestrel_serving)
          unless on (instance) kestrel_is_voter == 0
          unless on (instance) (kestrel_history_complete == 0 unless kestrel_voting == 1)) < 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} refuses writes. Run kestrel status."
      - record: kestrel:quorum_margin
        expr: quantile by (region) (0.5, min by (region, instance) (kestrel_quorum_margin))
      - record: kestrel:incomplete_voters
        expr: quantile by (region) (0.5, max by (region, instance) (kestrel_incomplete_voters))
      - alert: KestrelNoQuorumMargin
        expr: kestrel:quorum_margin <= 0 unless kestrel:incomplete_voters > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} cannot lose another voter."
      - alert: KestrelNoQuorumMargin
        # The backfill of a routine replacement uses up the margin of a small region.
        expr: kestrel:quorum_margin <= 0 and kestrel:incomplete_voters > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} cannot lose another voter until its history is complete. Keep every disk."
      - alert: KestrelHistoryAtRisk
        expr: kestrel:quorum_margin < 0 and kestrel:incomplete_voters > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Fewer than a quorum of {{ $labels.region }} hold its history. Keep every disk, and run kestrel status."
      - record: kestrel:voter_problem
        expr: >-
          count by (region, voter, cause) (max by (region, instance, voter, cause) (kestrel_voter_problem))
          > on (region) group_left floor((quantile by (region) (0.5, max by (region, instance) (kestrel_voters)) - 1) / 3)
      - alert: KestrelVoterDegraded
        expr: kestrel:voter_problem{cause!~"silent|recovering"}
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.voter }} is degraded: {{ $labels.cause }}. Run kestrel status."
      - alert: KestrelVoterNotVoting
        expr: kestrel:voter_problem{cause=~"silent|recovering"}
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.voter }} does not vote: {{ $labels.cause }}. Run kestrel status."
      - alert: KestrelHighLatency
        expr: >-
          quantile by (region) (0.5, histogram_quantile(0.99,
          sum by (region, instance, le) (rate(kestrel_commit_latency_seconds_bucket[2m]))) >= 0) > 0.5
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of {{ $labels.region }} is above 500 ms. Its replicas log the cause as slow_second."
      - alert: KestrelEquivocation
        expr: kestrel_equivocators > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} saw conflicting votes. Replace the voter that 'kestrel status' names."
      - alert: KestrelStateDiverged
        expr: kestrel_state_disputed > 0 or increase(kestrel_state_repairs_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The state of {{ $labels.instance }} differed from its peers'. Check its memory and its JDK."
      - alert: KestrelConflictingConfigurationProof
        expr: kestrel_events_total{event="configuration_proof_conflict"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} held two different proofs of one epoch. Audit the ledger."
      - alert: KestrelFrequentLeaderChanges
        expr: >-
          quantile by (region) (0.5,
          max by (region, instance) (increase(kestrel_events_total{event="view_changed"}[10m]))) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} keeps changing its leader. Check disks, CPU and links."
      - alert: KestrelReplicaNotReady
        # A warm spare is a member that is no voter, and serves no client.
        expr: kestrel_serving == 0 unless kestrel_history_complete == 0 unless (kestrel_is_voter == 0 and kestrel_spares > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses writes. Its /servingz gives the reason."
      - alert: KestrelBackfillStalled
        expr: >-
          (kestrel_missing_entries > 0 or (kestrel_history_complete == 0 and delta(kestrel_unindexed_entries[5m]) >= 0))
          and rate(kestrel_backfilled_bytes_total[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks history and fetches none."
      - alert: KestrelRegionNearCapacity
        expr: min by (region) (avg_over_time((min by (region, instance) (kestrel_admission_headroom_ratio))[2m:15s])) < 0.3
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} has little headroom. kestrel status shows what limits it, and the throttled banks."
      - record: kestrel:rotation_enabled
        expr: quantile by (region) (0.5, max by (region, instance) (kestrel_rotation_policy_checksum > bool 0)) > 0.5
      - alert: KestrelSparePoolLow
        expr: >-
          (quantile by (region) (0.5, min by (region, instance) (kestrel_spares)) < 2
          or quantile by (region) (0.5, min by (region, instance) (kestrel_warm_spares)) < 1)
          and kestrel:rotation_enabled
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} has fewer than 2 spares, or no warm one. Run kestrel status."
      - alert: KestrelChangeStuck
        # A busy region always has a change waiting, but its epoch advances.
        expr: >-
          quantile by (region) (0.5, sum by (region, instance) (kestrel_waiting_changes)) > 0.5
          unless quantile by (region) (0.5, max by (region, instance) (changes(kestrel_epoch[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A change of the voters of {{ $labels.region }} is stuck. kestrel status says why."
      - alert: KestrelMembersChanged
        expr: quantile by (region) (0.5, max by (region, instance) (changes(kestrel_members_checksum[5m]))) > 0.5
        labels: {severity: info}
        annotations:
          summary: "The members or spares of {{ $labels.region }} have changed. Run kestrel status."
      - alert: KestrelRotationPolicyChanged
        expr: >-
          quantile by (region) (0.5, max by (region, instance)
          (changes(kestrel_rotation_policy_checksum[5m]) + changes(kestrel_rotation_paused[5m]))) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "The rotation of {{ $labels.region }} has a new policy, or was paused or resumed."
      - alert: KestrelOperatorsChanged
        expr: quantile by (region) (0.5, max by (region, instance) (changes(kestrel_operators_checksum[5m]))) > 0.5
        labels: {severity: critical}
        annotations:
          summary: "The operators of {{ $labels.region }} or of the network have changed. Run kestrel operator list."
      - alert: KestrelDiskFilling
        # The trend must have held three hours ago too, and a backfill's does not count.
        expr: >-
          (predict_linear(kestrel_disk_free_bytes[1h], 3 * 86400) < 0
          and kestrel_disk_free_bytes + 3 * 86400 * deriv(kestrel_disk_free_bytes[1h] offset 3h) < 0
          unless increase(kestrel_backfilled_bytes_total[1h]) > 0)
          or kestrel_disk_free_bytes < 5e9
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full. A replica stops when it is full."
      - alert: KestrelArchiveUnusable
        expr: kestrel_archive_unusable == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its archive. `kestrel archive status` gives the reason."
      - alert: KestrelArchiveDamaged
        expr: max by (region) (kestrel_archive_damaged_ranges) > 0
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.region }} has damage that is not repaired."
      - alert: KestrelArchiveRefillStalled
        expr: kestrel_archive_refill_entries > 0 and delta(kestrel_archive_refill_entries[1h]) >= 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The region of {{ $labels.instance }} does not hold its dropped history again. Keep its former archive."
      - alert: KestrelArchiveOverdue
        # Normal operation stays below three ranges of 4.2 million entries.
        expr: kestrel_archive_overdue_entries > 15e6
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot drop old entries. Check the archive of every region."
