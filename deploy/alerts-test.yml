# Run with: promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: one lying replica neither raises nor hides a region's alert
    interval: 1m
    input_series:
      - {series: 'kestrel_ready{region="lagos", instance="a"}', values: 1x9}
      - {series: 'kestrel_ready{region="lagos", instance="b"}', values: 0x9}
      - {series: 'kestrel_ready{region="lagos", instance="c"}', values: 0x9}
      - {series: 'kestrel_ready{region="lagos", instance="d"}', values: 0x9}
      - {series: 'kestrel_ready{region="sydney", instance="e"}', values: 0x9}
      - {series: 'kestrel_ready{region="sydney", instance="f"}', values: 1x9}
      - {series: 'kestrel_ready{region="sydney", instance="g"}', values: 1x9}
      - {series: 'kestrel_ready{region="sydney", instance="h"}', values: 1x9}
    alert_rule_test:
      - eval_time: 5m
        alertname: KestrelRegionRefusesWrites
        exp_alerts:
          - exp_labels: {region: lagos, severity: critical}
            exp_annotations: {summary: lagos refuses writes. Run kestrel status.}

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
