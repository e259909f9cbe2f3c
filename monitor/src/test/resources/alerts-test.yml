rule_files: [../../../alerts.yml]
evaluation_interval: 15s
tests:
  # Every signal is healthy for ten minutes and then goes wrong.
  - interval: 15s
    input_series:
      - { series: 'up{job="evbuf",instance="a"}', values: 1+0x40 0+0x40 }
      - { series: 'evbuf_healthy{instance="b"}', values: 1+0x40 0+0x40 }
      - { series: 'up{job="evbuf",instance="c"}', values: 1+0x80 }
      - { series: 'evbuf_healthy{instance="c"}', values: 1+0x80 }
      - { series: 'evbuf_busy{cause="full"}', values: 0+0x40 1+0x40 }
      - { series: 'evbuf_busy_seconds_total{cause="full"}', values: 70+0x40 70+15x40 }
      - { series: 'evbuf_overdue_claim_seconds{run="7",worker="5"}', values: _x41 60+15x40 }
      - { series: evbuf_refused_fragments_total, values: 0+0x40 0+9x40 }
      - { series: evbuf_fill_ratio, values: 0.7+0x40 0.9+0x40 }
      - { series: 'evbuf_lacking_events{run="7",subdetector="17"}', values: _x41 50+0x40 }
      - { series: evbuf_oldest_ready_seconds, values: 1+0x40 60+0x40 }
      - { series: evbuf_oldest_kept_seconds, values: 1+0x40 15+15x40 }
      - { series: evbuf_controller_stopped, values: 0+0x40 1+0x40 }
      - { series: evbuf_owned_groups_short_of_copies, values: 0+0x40 3+0x40 }
      - { series: evbuf_slowest_sync_seconds, values: 0.01+0x40 0.2+0x40 }
      - { series: evbuf_slowest_read_seconds, values: 0+0x40 0.2+0x40 }
      - { series: 'evbuf_failed_puts_total{cause="closed"}', values: 70+0x40 70+9x40 }
      - { series: evbuf_damaged_fragments_total, values: 0+0x40 1+0x40 }
      - { series: 'evbuf_events{run="7",state="quarantined"}', values: 0+0x40 1+0x40 }
      - { series: evbuf_stopped_groups, values: 0+0x40 12+0x40 }
      - { series: 'evbuf_awaited_node{id="2a",address="b:7400"}', values: _x41 1+0x40 }
      - { series: 'evbuf_stuck_events{run="7"}', values: 0+0x40 800+0x40 }
      - { series: 'evbuf_archiving_failed{run="7"}', values: 0+0x40 1+0x40 }
      - { series: evbuf_late_copy_age_seconds, values: 8+0x40 45+0x40 }
      - { series: evbuf_certificate_left_seconds, values: 15552600-15x80 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 9m, exp_samples: [] }
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples: [{ labels: "{}", value: 23 }]
    alert_rule_test:
      - alertname: EvbufSubdetectorSilent
        eval_time: 18m
        exp_alerts:
          - exp_labels: { severity: critical, run: "7", subdetector: "17" }
            exp_annotations: { summary: Subdetector 17 of run 7 is silent. }

  - name: the loss of every node is critical, and so is that of every target
    interval: 15s
    input_series:
      - { series: 'up{job="evbuf",instance="a"}', values: 1+0x8 0+0x8 stale }
      - { series: 'evbuf_healthy{instance="a"}', values: 1+0x8 stale }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 2m, exp_samples: [] }
      - expr: &critical count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 3m
        exp_samples: &down [{ labels: '{alertname="EvbufClusterDown"}', value: 1 }]
      - { expr: *critical, eval_time: 12m, exp_samples: *down }

  - name: planned work fires nothing, but a zone that outstays its time does
    interval: 15s
    input_series:
      # Node a stays up. Node b restarts and warms up, and then node c's zone is out for ten minutes.
      - { series: 'up{job="evbuf",instance="a"}', values: 1+0x80 }
      - { series: 'evbuf_healthy{instance="a"}', values: 1+0x80 }
      - { series: 'up{job="evbuf",instance="b"}', values: 1 0 0 1+0x77 }
      - { series: 'evbuf_healthy{instance="b"}', values: 1 stale _ 0+0x7 1+0x69 }
      - { series: 'evbuf_warming{instance="b"}', values: 0 stale _ 1+0x7 0+0x69 }
      - { series: 'up{job="evbuf",instance="c"}', values: 1+0x15 0+0x64 }
      - { series: 'evbuf_node_info{instance="c",zone="z3"}', values: 1+0x15 stale }
      - { series: 'evbuf_zone_out{instance="a",zone="z3"}', values: _x16 1+0x40 stale }
      - { series: 'evbuf_owned_groups_short_of_copies{instance="a"}', values: 0+0x15 8+0x64 }
    promql_expr_test:
      - { expr: 'max_over_time(ALERTS{alertstate="firing"}[14m])', eval_time: 14m, exp_samples: [] }
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples: [{ labels: '{alertname="EvbufNodeDown",instance="c"}', value: 1 }]

  - name: neither a node that is cut off nor one that isn't scraped is a lost majority
    interval: 15s
    input_series:
      - { series: 'up{job="evbuf",instance="a"}', values: 1+0x20 }
      - { series: 'evbuf_healthy{instance="a"}', values: 1+0x20 }
      - { series: 'evbuf_cluster_groups{instance="a"}', values: 24+0x20 }
      - { series: 'evbuf_owned_groups_with_majority{instance="a"}', values: 8+0x20 }
      - { series: 'evbuf_controller{instance="a"}', values: 0+0x20 }
      - { series: 'evbuf_stopped_groups{instance="a"}', values: 0+0x20 }
      - { series: 'evbuf_controller_stopped{instance="a"}', values: 0+0x20 }
      - { series: 'evbuf_stopped_groups{instance="b"}', values: 24+0x20 }
      - { series: 'evbuf_controller_stopped{instance="b"}', values: 1+0x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 4m, exp_samples: [] }

  - name: an outage, its failed puts and a quarantine fire though they fall between two evaluations
    interval: 5s
    input_series:
      - { series: 'evbuf_healthy{instance="a"}', values: 1+0x40 }
      - { series: 'evbuf_stopped_groups{instance="a"}', values: 0+0x12 24 24 0+0x25 }
      - { series: 'evbuf_stopped_groups{instance="b"}', values: 0+0x11 stale }
      - { series: 'evbuf_failed_puts_total{instance="a",cause="no_majority"}', values: 0+0x14 5000+0x25 }
      - { series: 'evbuf_quarantined_events_total{instance="a"}', values: 0+0x12 1+0x27 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 75s
        exp_samples:
          - { labels: '{alertname="EvbufMajorityLost"}', value: 1 }
          - { labels: '{alertname="EvbufPutsFailing"}', value: 1 }
          - { labels: '{alertname="EvbufQuarantinedEvents"}', value: 1 }

  # A cluster is formed anew, and its few failures are far below its forerunner's total.
  - interval: 15s
    input_series:
      - { series: 'evbuf_failed_puts_total{instance="former",cause="full"}', values: 90000+0x8 stale }
      - { series: 'evbuf_failed_puts_total{instance="present",cause="full"}', values: _x12 0+0x60 0+10x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="EvbufPutsFailing",alertstate="firing"})
        eval_time: 21m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: the only archiver stops for 80 s, after a restart that took 20 s
    interval: 5s
    input_series:
      - { series: 'evbuf_healthy{instance="a"}', values: 1+0x60 }
      - { series: 'evbuf_oldest_kept_seconds{instance="a"}', values: 0+5x4 0+0x18 0+5x16 0+0x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 30s, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 200s
        exp_samples: [{ labels: '{alertname="EvbufKeptEventsWait"}', value: 1 }]
      - { expr: ALERTS, eval_time: 225s, exp_samples: [] }

  - name: a replica differs from its owner
    interval: 5s
    input_series:
      - { series: 'evbuf_healthy{instance="a"}', values: 1+0x30 }
      - { series: 'evbuf_differing_replicas{instance="a"}', values: 0+0x6 1+0x23 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 30s, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 75s
        exp_samples: [{ labels: '{alertname="EvbufStatesDiffer"}', value: 1 }]
