# Example Prometheus alerts for one evbuf cluster, whose nodes are scraped as the job "evbuf".
groups:
  - name: evbuf
    rules:
      - alert: EvbufNodeDown
        expr: up{job="evbuf"} == 0 or evbuf_healthy == 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} is down or failing its health check.

      - alert: EvbufMajorityLost
        expr: max(evbuf_cluster_groups) - sum(evbuf_owned_groups_with_majority) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} groups have no owner with a majority, so their puts and claims fail."

      - alert: EvbufRefusingPuts
        expr: sum(rate(evbuf_refused_fragments_total[1m])) > 0
        labels: { severity: critical }
        annotations:
          summary: Fragments are being refused. Run evbuf status for the cause.

      - alert: EvbufNearlyFull
        expr: max(evbuf_fill_ratio) > 0.8
        labels: { severity: critical }
        annotations:
          summary: The fullest node is {{ $value | humanizePercentage }} full.

      - alert: EvbufSubdetectorSilent
        expr: sum by (run, subdetector) (evbuf_lacking_events) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: Subdetector {{ $labels.subdetector }} of run {{ $labels.run }} is silent.

      - alert: EvbufEventsStuck
        expr: sum by (run) (evbuf_stuck_events) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} events of run {{ $labels.run }} are stuck half built."

      - alert: EvbufArchiverFails
        expr: max by (run) (evbuf_archiving_failed) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: An archiver fails to write the events of run {{ $labels.run }}.

      - alert: EvbufLastCopyLate
        expr: max(evbuf_late_copy_age_seconds) > 30
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Data has been short of its last copy for {{ $value | humanizeDuration }}.

      - alert: EvbufFarmTooSlow
        expr: max(evbuf_oldest_ready_seconds) > 30
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: Events wait {{ $value | humanizeDuration }} for a worker.

      - alert: EvbufControllerDown
        expr: sum(evbuf_controller) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: No node leads the controller, so runs can't open or close and nothing is repaired.

      - alert: EvbufShortOfCopies
        expr: sum(evbuf_owned_groups_short_of_copies) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} groups have been short of a copy for five minutes."

      - alert: EvbufSlowDisk
        expr: evbuf_slowest_sync_seconds >= 0.15
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: An fsync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}.

      - alert: EvbufDamagedData
        expr: increase(evbuf_damaged_fragments_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} found damaged fragments. Check its disk.

      - alert: EvbufQuarantinedEvents
        expr: sum by (run) (evbuf_events{state="quarantined"}) > 0
        labels: { severity: warning }
        annotations:
          summary: Run {{ $labels.run }} has events that no filter could finish.
