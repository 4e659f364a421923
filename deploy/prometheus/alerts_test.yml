# For `promtool test rules`: the alerts that depend on something being absent, or on arithmetic.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: the compactors die after ten minutes, and a replica gathers
    interval: 1m
    input_series:
      - series: up{job="tidemark-replica", instance="r", database="d"}
        values: 1x40
      - series: tidemark_compacting{job="tidemark-compactor", instance="c", database="d"}
        values: 1x9 stale
      - series: tidemark_tides_total{job="tidemark-compactor", instance="c", database="d"}
        values: 0+600x9 stale
      - series: tidemark_gathering{job="tidemark-replica", instance="r", database="d"}
        values: 0x9 1x10 0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="TidemarkNoTides"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="TidemarkNoTides"})
        eval_time: 18m
        exp_samples:
          - { labels: '{alertname="TidemarkNoCompactor"}', value: 1 }
          - { labels: '{alertname="TidemarkReplicaGathering"}', value: 1 }

  - name: one mirror often lacks a new file for a moment, and another goes down after ten minutes
    interval: 1m
    input_series:
      - series: tidemark_place_missing_files{instance="c", database="d", place="london"}
        values: 2x9 0 1x9 0 3x9 0 1x9 0 1x9
      - series: tidemark_place_missing_files{instance="c", database="d", place="sydney"}
        values: 0x9 5x43
      - series: tidemark_place_silent{instance="r", database="d", place="sydney"}
        values: 0x9 1x43
    promql_expr_test:
      - expr: count by (alertname, place) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - { labels: '{alertname="TidemarkMirrorBehind", place="sydney"}', value: 1 }
          - { labels: '{alertname="TidemarkMirrorSilent", place="sydney"}', value: 1 }

  - name: a quorum loses a place after ten minutes, and one bucket never had a spare
    interval: 1m
    input_series:
      - series: tidemark_spare_places{instance="c", database="d", mode="quorum"}
        values: 1x4 0 1x4 0x10
      - series: tidemark_spare_places{instance="c", database="e", mode="home"}
        values: 0x20
    promql_expr_test:
      - expr: count by (database) (ALERTS{alertstate="firing", alertname="TidemarkNoSparePlace"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (database) (ALERTS{alertstate="firing", alertname="TidemarkNoSparePlace"})
        eval_time: 18m
        exp_samples:
          - { labels: '{database="d"}', value: 1 }

  - name: a lost region is named within a minute, and a cut link or one bad moment is not
    interval: 15s
    input_series:
      - series: tidemark_place_silent{job="tidemark-compactor", instance="c", database="d", place="us-east"}
        values: 0x3 1 0x3 1x7 0x3 1x8
      - series: tidemark_place_silent{job="tidemark-compactor", instance="c", database="d", place="london"}
        values: 0x29
      - series: tidemark_spare_places{instance="c", database="d", mode="quorum"}
        values: 1x3 0 1x15 0x8
    alert_rule_test:
      - { alertname: TidemarkPlaceLost, eval_time: 1m15s, exp_alerts: [] }
      - { alertname: TidemarkPlaceLost, eval_time: 4m, exp_alerts: [] }
      - alertname: TidemarkPlaceLost
        eval_time: 5m45s
        exp_alerts:
          - exp_labels: { severity: page, database: d, place: us-east }
            exp_annotations: { summary: "d has lost its place us-east, and goes on in the other two." }

  - name: tides stop after ten minutes
    interval: 15s
    input_series:
      - series: up{job="tidemark-compactor", instance="c", database="d"}
        values: 1x80
      - series: tidemark_tides_total{job="tidemark-compactor", instance="c", database="d"}
        values: 0+150x40 6000x40
    alert_rule_test:
      - { alertname: TidemarkNoTides, eval_time: 10m, exp_alerts: [] }
      - alertname: TidemarkNoTides
        eval_time: 13m
        exp_alerts:
          - exp_labels: { database: d, severity: page }
            exp_annotations:
              summary: Nobody is gathering d, so no write reaches another replica.

  - name: the tidemark stands still at ten tides a second
    interval: 1m
    input_series:
      - series: tidemark_tides_total{job="tidemark-compactor", instance="c", database="d"}
        values: 0+600x20
      - series: tidemark_tidemark_lag_tides{job="tidemark-replica", instance="r", database="d"}
        values: 0+600x20
    alert_rule_test:
      - { alertname: TidemarkHeldBack, eval_time: 14m, exp_alerts: [] }
      - alertname: TidemarkHeldBack
        eval_time: 20m
        exp_alerts:
          - exp_labels: { database: d, severity: page }
            exp_annotations:
              summary: The tidemark of d is 20m 0s behind.

  - name: after ten minutes, one write in twenty from one region shows late
    interval: 1m
    input_series:
      - series: tidemark_visible_seconds_bucket{instance="r", database="d", from_region="sydney", le="2"}
        values: 0+100x10 1095+95x20
      - series: tidemark_visible_seconds_bucket{instance="r", database="d", from_region="sydney", le="5"}
        values: 0+100x31
      - series: tidemark_visible_seconds_bucket{instance="r", database="d", from_region="sydney", le="+Inf"}
        values: 0+100x31
      - series: tidemark_visible_seconds_bucket{instance="r", database="d", from_region="london", le="2"}
        values: 0+100x31
      - series: tidemark_visible_seconds_bucket{instance="r", database="d", from_region="london", le="+Inf"}
        values: 0+100x31
    alert_rule_test:
      - { alertname: TidemarkSlowToShow, eval_time: 19m, exp_alerts: [] }
      - alertname: TidemarkSlowToShow
        eval_time: 25m
        exp_alerts:
          - exp_labels: { database: d, from_region: sydney, severity: ticket }
            exp_annotations:
              summary: One write in a hundred from sydney takes over 2 s to show in d.

  - name: one corrupt object is enough
    interval: 1m
    input_series:
      - series: tidemark_corrupt_objects_total{job="tidemark-replica", instance="r", database="d"}
        values: 0x4 1x10
    alert_rule_test:
      - { alertname: TidemarkCorruptObject, eval_time: 4m, exp_alerts: [] }
      - alertname: TidemarkCorruptObject
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: tidemark-replica, instance: r, database: d, severity: page }
            exp_annotations:
              summary: r has read an object that fails its checksum.

  - name: a clock holds expiry back further than a dead replica does
    interval: 1m
    input_series:
      - series: tidemark_slowest_clock_lag_seconds{job="tidemark-replica", instance="r", database="d"}
        values: 80x14 600x15
    alert_rule_test:
      - { alertname: TidemarkClockHoldsExpiry, eval_time: 24m, exp_alerts: [] }
      - alertname: TidemarkClockHoldsExpiry
        eval_time: 25m
        exp_alerts:
          - exp_labels: { database: d, severity: ticket }
            exp_annotations:
              summary: A clock that is behind delays the expiry of rows and keys by 10m 0s.

  - name: a clock is behind the store's
    interval: 1m
    input_series:
      - series: tidemark_clock_skew_seconds{job="tidemark-compactor", instance="c", database="d"}
        values: 0x4 -90x10
    alert_rule_test:
      - { alertname: TidemarkClockSkew, eval_time: 9m, exp_alerts: [] }
      - alertname: TidemarkClockSkew
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tidemark-compactor, instance: c, database: d, severity: ticket }
            exp_annotations:
              summary: The clock of c is 1m 30s from the store's.
