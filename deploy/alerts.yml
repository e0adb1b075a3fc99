# Prometheus alert rules. Scrape the replicas as job "kestrel", each with a "region" label.
# A replica can lie about its own metrics, so region-wide alerts use the median.
groups:
  - name: kestrel
    rules:
      - alert: KestrelReplicaDown
        expr: up{job="kestrel"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Restart or replace it."
      - alert: KestrelRegionRefusesWrites
        expr: quantile by (region) (0.5, kestrel_ready) < 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} refuses writes. Run kestrel status."
      - alert: KestrelNoQuorumMargin
        expr: quantile by (region) (0.5, kestrel_quorum_margin) <= 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} cannot lose another voter."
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
        expr: quantile by (region) (0.5, increase(kestrel_events_total{event="view_changed"}[10m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} keeps changing its leader. Check disks, CPU and links."
      - alert: KestrelReplicaNotReady
        expr: kestrel_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses writes. Its /readyz gives the reason."
      - alert: KestrelBackfillStalled
        expr: kestrel_missing_entries > 0 and rate(kestrel_backfilled_bytes_total[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks history and fetches none."
      - alert: KestrelDiskFilling
        expr: predict_linear(kestrel_disk_free_bytes[6h], 3 * 86400) < 0 or kestrel_disk_free_bytes < 5e9
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full. A replica stops when it is full."
