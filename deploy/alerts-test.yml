# Run with: promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: one lying replica neither raises nor hides a region's alert
    interval: 1m
    input_series:
      - {series: 'kestrel_serving{region="lagos", instance="a"}', values: 1x9}
      - {series: 'kestrel_serving{region="lagos", instance="b"}', values: 0x9}
      - {series: 'kestrel_serving{region="lagos", instance="c"}', values: 0x9}
      - {series: 'kestrel_serving{region="lagos", instance="d"}', values: 0x9}
      - {series: 'kestrel_serving{region="sydney", instance="e"}', values: 0x9}
      - {series: 'kestrel_serving{region="sydney", instance="f"}', values: 1x9}
      - {series: 'kestrel_serving{region="sydney", instance="g"}', values: 1x9}
      - {series: 'kestrel_serving{region="sydney", instance="h"}', values: 1x9}
    alert_rule_test:
      - eval_time: 5m
        alertname: KestrelRegionRefusesWrites
        exp_alerts:
          - exp_labels: {region: lagos, severity: critical}
            exp_annotations: {summary: lagos refuses writes. Run kestrel status.}

  - name: the replicas of a pending or retired region do not page
    interval: 1m
    input_series:
      - {series: 'kestrel_serving{region="lagos", instance="a"}', values: 0x9}
      - {series: 'kestrel_is_voter{region="lagos", instance="a"}', values: 0x9}
      - {series: 'kestrel_history_complete{region="lagos", instance="a"}', values: 1x9}
    alert_rule_test:
      - {eval_time: 5m, alertname: KestrelRegionRefusesWrites, exp_alerts: []}

  - name: a short restart does not page, and a lasting loss of margin does
    interval: 1m
    input_series:
      - {series: 'kestrel_quorum_margin{region="lagos", instance="a"}', values: 1 0 1 1 0 0 0 0}
    alert_rule_test:
      - {eval_time: 2m, alertname: KestrelNoQuorumMargin, exp_alerts: []}
      - eval_time: 7m
        alertname: KestrelNoQuorumMargin
        exp_alerts:
          - exp_labels: {region: lagos, severity: critical}
            exp_annotations: {summary: lagos cannot lose another voter.}

  - name: incomplete voters warn without a margin, and page below a quorum
    interval: 1m
    input_series:
      - {series: 'kestrel_quorum_margin{region="lagos", instance="a"}', values: 0x4 -1x4}
      - {series: 'kestrel_incomplete_voters{region="lagos", instance="a"}', values: 1x4 2x4}
      - {series: 'kestrel_quorum_margin{region="sydney", instance="b"}', values: 3x9}
      - {series: 'kestrel_incomplete_voters{region="sydney", instance="b"}', values: 1x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: KestrelHistoryAtRisk, exp_alerts: []}
      - eval_time: 4m
        alertname: KestrelNoQuorumMargin
        exp_alerts:
          - exp_labels: {region: lagos, severity: warning}
            exp_annotations: {summary: lagos cannot lose another voter until its history is complete. Keep every disk.}
      - eval_time: 7m
        alertname: KestrelHistoryAtRisk
        exp_alerts:
          - exp_labels: {region: lagos, severity: critical}
            exp_annotations: {summary: "Fewer than a quorum of lagos hold its history. Keep every disk, and run kestrel status."}

  - name: only a backfill without progress alerts
    interval: 1m
    input_series:
      - {series: 'kestrel_missing_entries{instance="a"}', values: 500x20}
      - {series: 'kestrel_backfilled_bytes_total{instance="a"}', values: 100x20}
      - {series: 'kestrel_missing_entries{instance="b"}', values: 500-1x20}
      - {series: 'kestrel_backfilled_bytes_total{instance="b"}', values: 0+100x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: KestrelBackfillStalled
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: a lacks history and fetches none.}

  - name: a repair alerts although no scrape saw the dispute
    interval: 1m
    input_series:
      - {series: 'kestrel_state_disputed{instance="a"}', values: 0x9}
      - {series: 'kestrel_state_repairs_total{instance="a"}', values: 0 0 0 1x6}
    alert_rule_test:
      - {eval_time: 2m, alertname: KestrelStateDiverged, exp_alerts: []}
      - eval_time: 8m
        alertname: KestrelStateDiverged
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "The state of a differed from its peers'. Check its memory and its JDK."}
  - name: a region whose replicas are all down raises a critical alert
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel", region="lagos", instance="a"}', values: 1 0x30}
      - {series: 'up{job="kestrel", region="lagos", instance="b"}', values: 1 0x30}
      - {series: 'up{job="kestrel", region="lagos", instance="c"}', values: 1 0x30}
      - {series: 'up{job="kestrel", region="lagos", instance="d"}', values: 1 0x30}
      - {series: 'kestrel_serving{region="lagos", instance="a"}', values: 1 stale}
      - {series: 'kestrel_quorum_margin{region="lagos", instance="a"}', values: 1 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{severity="critical"}) > bool 0', eval_time: 20m, exp_samples: [{labels: '{}', value: 1}]}
  - name: one lying replica that exports several series does not hide the alert
    interval: 1m
    input_series:
      - {series: 'kestrel_serving{region="lagos", instance="a", copy="1"}', values: 1x9}
      - {series: 'kestrel_serving{region="lagos", instance="a", copy="2"}', values: 1x9}
      - {series: 'kestrel_serving{region="lagos", instance="a", copy="3"}', values: 1x9}
      - {series: 'kestrel_serving{region="lagos", instance="b"}', values: 0x9}
      - {series: 'kestrel_serving{region="lagos", instance="c"}', values: 0x9}
      - {series: 'kestrel_serving{region="lagos", instance="d"}', values: 0x9}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="KestrelRegionRefusesWrites"})', eval_time: 5m, exp_samples: [{labels: '{}', value: 1}]}
  - name: a joiner that has fetched 500 GB and has 1.5 TB free raises no disk alert
    interval: 1m
    input_series:
      - {series: 'kestrel_disk_free_bytes{instance="a"}', values: 2000000000000-8333333333x60 1500000000000x400}
    alert_rule_test:
      - {eval_time: 45m, alertname: KestrelDiskFilling, exp_alerts: []}
      - {eval_time: 6h, alertname: KestrelDiskFilling, exp_alerts: []}
  - name: f + 1 voters name a degraded voter at once, and one liar names nobody
    interval: 1m
    input_series:
      - {series: 'kestrel_voters{region="lagos", instance="a"}', values: 4x5}
      - {series: 'kestrel_voters{region="lagos", instance="b"}', values: 4x5}
      - {series: 'kestrel_voters{region="lagos", instance="c"}', values: 4x5}
      - {series: 'kestrel_voters{region="lagos", instance="d"}', values: 4x5}
      - {series: 'kestrel_voter_problem{region="lagos", instance="a", voter="lagos-3", cause="slow_disk"}', values: 1x5}
      - {series: 'kestrel_voter_problem{region="lagos", instance="b", voter="lagos-3", cause="slow_disk"}', values: 1x5}
      - {series: 'kestrel_voter_problem{region="lagos", instance="d", voter="lagos-1", cause="pauses", copy="1"}', values: 1x5}
      - {series: 'kestrel_voter_problem{region="lagos", instance="d", voter="lagos-1", cause="pauses", copy="2"}', values: 1x5}
    alert_rule_test:
      - eval_time: 0m
        alertname: KestrelVoterDegraded
        exp_alerts:
          - exp_labels: {region: lagos, voter: lagos-3, cause: slow_disk, severity: warning}
            exp_annotations: {summary: "lagos-3 is degraded: slow_disk. Run kestrel status."}
  - name: a backfill of eight hours raises no alert
    interval: 1m
    input_series:
      - {series: 'kestrel_serving{region="lagos", instance="a"}', values: 0x480}
      - {series: 'kestrel_voting{region="lagos", instance="a"}', values: 0x480}
      - {series: 'kestrel_history_complete{region="lagos", instance="a"}', values: 0x480}
      - {series: 'kestrel_missing_entries{region="lagos", instance="a"}', values: 500000-1000x480}
      - {series: 'kestrel_backfilled_bytes_total{region="lagos", instance="a"}', values: 0+2000000000x480}
      - {series: 'kestrel_disk_free_bytes{region="lagos", instance="a"}', values: 2000000000000-2000000000x480}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[8h])', eval_time: 8h, exp_samples: []}
  - name: a disk that the ledger fills in two days alerts
    interval: 1m
    input_series:
      - {series: 'kestrel_disk_free_bytes{instance="a"}', values: 600000000000-200000000x300}
    alert_rule_test:
      - eval_time: 5h
        alertname: KestrelDiskFilling
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The disk of a is nearly full. A replica stops when it is full."}
  - name: a high p99 alerts although one replica has no requests
    interval: 1m
    input_series:
      - {series: 'kestrel_commit_latency_seconds_bucket{region="lagos", instance="a", le="0.5"}', values: 0+90x9}
      - {series: 'kestrel_commit_latency_seconds_bucket{region="lagos", instance="a", le="1.0"}', values: 0+100x9}
      - {series: 'kestrel_commit_latency_seconds_bucket{region="lagos", instance="a", le="+Inf"}', values: 0+100x9}
      - {series: 'kestrel_commit_latency_seconds_bucket{region="lagos", instance="b", le="0.5"}', values: 0+0x9}
      - {series: 'kestrel_commit_latency_seconds_bucket{region="lagos", instance="b", le="1.0"}', values: 0+0x9}
      - {series: 'kestrel_commit_latency_seconds_bucket{region="lagos", instance="b", le="+Inf"}', values: 0+0x9}
    alert_rule_test:
      - eval_time: 8m
        alertname: KestrelHighLatency
        exp_alerts:
          - exp_labels: {region: lagos, severity: warning}
            exp_annotations: {summary: "The p99 of lagos is above 500 ms. Its replicas log the cause as slow_second."}
  - name: an archive that stays unusable, damaged and behind alerts
    interval: 1m
    input_series:
      - {series: 'kestrel_archive_unusable{region="lagos", instance="a"}', values: 1+0x130}
      - {series: 'kestrel_archive_damaged_ranges{region="lagos", instance="a"}', values: 2+0x130}
      - {series: 'kestrel_archive_refill_entries{region="lagos", instance="a"}', values: 1000+0x130}
      - {series: 'kestrel_archive_overdue_entries{region="lagos", instance="a"}', values: 16000000+0x130}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 5m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 2h, exp_samples: [{value: 4}]}

  - name: changes of members, policy and operators alert, unless only a liar reports them
    interval: 1m
    input_series:
      - {series: 'kestrel_members_checksum{region="lagos", instance="a"}', values: 1+1x29}
      - {series: 'kestrel_members_checksum{region="lagos", instance="b"}', values: 1x9 2x19}
      - {series: 'kestrel_members_checksum{region="lagos", instance="c"}', values: 1x9 2x19}
      - {series: 'kestrel_operators_checksum{region="lagos", instance="a"}', values: 1+1x29}
      - {series: 'kestrel_operators_checksum{region="lagos", instance="b"}', values: 1x9 2x19}
      - {series: 'kestrel_operators_checksum{region="lagos", instance="c"}', values: 1x9 2x19}
      - {series: 'kestrel_rotation_policy_checksum{region="lagos", instance="a"}', values: 1+1x29}
      - {series: 'kestrel_rotation_policy_checksum{region="lagos", instance="b"}', values: 1x9 2x19}
      - {series: 'kestrel_rotation_policy_checksum{region="lagos", instance="c"}', values: 1x9 2x19}
      - {series: 'kestrel_rotation_paused{region="lagos", instance="a"}', values: 0x29}
      - {series: 'kestrel_rotation_paused{region="lagos", instance="b"}', values: 0x29}
      - {series: 'kestrel_rotation_paused{region="lagos", instance="c"}', values: 0x29}
    alert_rule_test:
      - {eval_time: 8m, alertname: KestrelMembersChanged, exp_alerts: []}
      - {eval_time: 8m, alertname: KestrelOperatorsChanged, exp_alerts: []}
      - {eval_time: 8m, alertname: KestrelRotationPolicyChanged, exp_alerts: []}
      - eval_time: 11m
        alertname: KestrelMembersChanged
        exp_alerts:
          - exp_labels: {region: lagos, severity: info}
            exp_annotations: {summary: "The members or spares of lagos have changed. Run kestrel status."}
      - eval_time: 11m
        alertname: KestrelOperatorsChanged
        exp_alerts:
          - exp_labels: {region: lagos, severity: critical}
            exp_annotations: {summary: "The operators of lagos or of the network have changed. Run kestrel operator list."}
      - eval_time: 11m
        alertname: KestrelRotationPolicyChanged
        exp_alerts:
          - exp_labels: {region: lagos, severity: warning}
            exp_annotations: {summary: "The rotation of lagos has a new policy, or was paused or resumed."}

  - name: a low pool alerts only under a policy, and a waiting change only while the epoch stands
    interval: 1m
    input_series:
      - {series: 'kestrel_rotation_policy_checksum{region="lagos", instance="a"}', values: 0x14 7x19}
      - {series: 'kestrel_spares{region="lagos", instance="a"}', values: 1x34}
      - {series: 'kestrel_waiting_changes{region="lagos", instance="a", reason="retirement"}', values: 1x34}
      - {series: 'kestrel_epoch{region="lagos", instance="a"}', values: 0+1x14 14x19}
    alert_rule_test:
      - {eval_time: 14m, alertname: KestrelSparePoolLow, exp_alerts: []}
      - {eval_time: 14m, alertname: KestrelChangeStuck, exp_alerts: []}
      - eval_time: 33m
        alertname: KestrelSparePoolLow
        exp_alerts:
          - exp_labels: {region: lagos, severity: warning}
            exp_annotations: {summary: "lagos has fewer than 2 spares, or no warm one. Run kestrel status."}
      - eval_time: 33m
        alertname: KestrelChangeStuck
        exp_alerts:
          - exp_labels: {region: lagos, severity: warning}
            exp_annotations: {summary: "A change of the voters of lagos is stuck. kestrel status says why."}

  - name: a short overload does not alert, and a lasting one does although its limit changes
    interval: 15s
    input_series:
      - {series: 'kestrel_admission_headroom_ratio{region="lagos", instance="a", limited_by="certification"}', values: 0.9x10 0x2 0.9x10 0x5 stale}
      - {series: 'kestrel_admission_headroom_ratio{region="lagos", instance="a", limited_by="execution"}', values: _x31 0x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: KestrelRegionNearCapacity, exp_alerts: []}
      - eval_time: 10m
        alertname: KestrelRegionNearCapacity
        exp_alerts:
          - exp_labels: {region: lagos, severity: warning}
            exp_annotations: {summary: "lagos has little headroom. kestrel status shows what limits it, and the throttled banks."}

  - name: a warm spare does not alert
    interval: 1m
    input_series:
      - {series: 'kestrel_serving{region="lagos", instance="a"}', values: 0x19}
      - {series: 'kestrel_history_complete{region="lagos", instance="a"}', values: 1x19}
      - {series: 'kestrel_is_voter{region="lagos", instance="a"}', values: 0x19}
      - {series: 'kestrel_spares{region="lagos", instance="a"}', values: 1x19}
    alert_rule_test:
      - {eval_time: 15m, alertname: KestrelReplicaNotReady, exp_alerts: []}
