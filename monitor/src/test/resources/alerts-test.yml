# Every signal is healthy for ten minutes and then goes wrong.
rule_files: [../../../alerts.yml]
tests:
  - interval: 15s
    input_series:
      - { series: 'up{job="evbuf",instance="a"}', values: 1+0x40 0+0x40 }
      - { series: 'evbuf_healthy{instance="b"}', values: 1+0x40 0+0x40 }
      - { series: evbuf_refused_fragments_total, values: 0+0x40 0+9x40 }
      - { series: evbuf_fill_ratio, values: 0.7+0x40 0.9+0x40 }
      - { series: 'evbuf_lacking_events{run="7",subdetector="17"}', values: _x41 50+0x40 }
      - { series: evbuf_oldest_ready_seconds, values: 1+0x40 60+0x40 }
      - { series: evbuf_controller, values: 1+0x40 0+0x40 }
      - { series: evbuf_owned_groups_short_of_copies, values: 0+0x40 3+0x40 }
      - { series: evbuf_slowest_sync_seconds, values: 0.01+0x40 0.2+0x40 }
      - { series: evbuf_damaged_fragments_total, values: 0+0x40 1+0x40 }
      - { series: 'evbuf_events{run="7",state="quarantined"}', values: 0+0x40 1+0x40 }
      - { series: 'evbuf_cluster_groups{instance="a"}', values: 24+0x80 }
      - { series: 'evbuf_owned_groups_with_majority{instance="a"}', values: 12+0x80 }
      # The node that owned the other half is gone, and with it its series.
      - { series: 'evbuf_owned_groups_with_majority{instance="b"}', values: 12+0x40 stale }
      - { series: 'evbuf_stuck_events{run="7"}', values: 0+0x40 800+0x40 }
      - { series: 'evbuf_archiving_failed{run="7"}', values: 0+0x40 1+0x40 }
      - { series: evbuf_late_copy_age_seconds, values: 8+0x40 45+0x40 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 9m, exp_samples: [] }
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples: [{ labels: "{}", value: 15 }]
    alert_rule_test:
      - alertname: EvbufSubdetectorSilent
        eval_time: 18m
        exp_alerts:
          - exp_labels: { severity: critical, run: "7", subdetector: "17" }
            exp_annotations: { summary: Subdetector 17 of run 7 is silent. }
