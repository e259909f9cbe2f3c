# Example Prometheus alerts for one evbuf cluster, whose nodes are scraped as the job "evbuf".
groups:
  - name: evbuf
    # Prometheus's default of a minute would miss a short outage.
    interval: 5s
    rules:
      # Also if discovery finds no node, or every node that answers is stuck or in no cluster.
      - alert: EvbufClusterDown
        expr: absent(evbuf_healthy == 1 or evbuf_warming == 1)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: No node of the cluster answers. Run evbuf status, and check the nodes and the network.

      # Not for a zone that is taken out, nor for a restart: that is brief, and ends in a warm-up.
      - alert: EvbufNodeDown
        expr: >
          (up{job="evbuf"} == 0 or (evbuf_healthy == 0 unless evbuf_warming == 1))
          unless on (instance) (last_over_time(evbuf_node_info[1d]) and on (zone) evbuf_zone_out)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} is down or failing its health check. Restart it, or declare it lost.

      # Each node speaks for the whole cluster, and one that is cut off sees more groups stopped than are.
      - alert: EvbufMajorityLost
        expr: max_over_time(min(evbuf_stopped_groups)[30s:5s]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} groups have no owner, so their puts and claims fail. Bring their nodes back."

      # No timer ends this wait, since the awaited node may hold the only copy of saved data.
      - alert: EvbufNodeAwaited
        expr: max by (id, address) (evbuf_awaited_node) == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: Groups wait for node {{ $labels.address }} after a reboot or a restore. Bring it back, or if its data is gone for good run evbuf node declare-lost {{ $labels.id }}.

      - alert: EvbufBusy
        expr: avg by (cause) (evbuf_busy) > 0.5
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: The busy signal holds the trigger ({{ $labels.cause }}). Run evbuf status for the cause.

      # For a signal that keeps rising and falling.
      - alert: EvbufDeadTime
        expr: sum(max by (cause) (evbuf_busy_seconds_total) - max by (cause) (evbuf_busy_seconds_total offset 1m)) / 60 > 0.05
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: Dead time was {{ $value | humanizePercentage }} in the last minute. Run evbuf status for the cause.

      - alert: EvbufRefusingPuts
        expr: sum(rate(evbuf_refused_fragments_total[1m])) > 0
        labels: { severity: critical }
        annotations:
          summary: Fragments are being refused. Run evbuf status for the cause.

      # These are the counts of the runs' summaries. Clients report them, so it also fires if the puts never reach a node.
      - alert: EvbufPutsFailing
        expr: max by (cause) (evbuf_failed_puts_total) - (max by (cause) (evbuf_failed_puts_total offset 30s) or max by (cause) (last_over_time(evbuf_failed_puts_total[1h] offset 30s))) > 0
        labels: { severity: critical }
        annotations:
          summary: Puts end unsaved ({{ $labels.cause }}). Run evbuf status for the cause.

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

      # An archiver that has stopped fails nothing, and neither does a stream that none selects.
      - alert: EvbufKeptEventsWait
        expr: max(evbuf_oldest_kept_seconds) > 30
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: Kept events wait {{ $value | humanizeDuration }} for an archiver. Run evbuf status, and start one.

      - alert: EvbufLastCopyLate
        expr: max(evbuf_late_copy_age_seconds) > 30 unless on () evbuf_zone_out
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

      - alert: EvbufWorkerHung
        expr: max by (run, worker, name) (evbuf_overdue_claim_seconds)
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: Worker {{ or $labels.name $labels.worker }} has held an event of run {{ $labels.run }} for {{ $value | humanizeDuration }}. Restart it.

      - alert: EvbufControllerDown
        expr: min(evbuf_controller_stopped) == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: No node leads the controller, so runs can't open or close and nothing is repaired.

      - alert: EvbufShortOfCopies
        expr: sum(evbuf_owned_groups_short_of_copies) > 0 unless on () evbuf_zone_out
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

      - alert: EvbufSlowReads
        expr: evbuf_slowest_read_seconds >= 0.15
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A read from the disk of {{ $labels.instance }} takes {{ $value | humanizeDuration }}.

      - alert: EvbufDamagedData
        expr: increase(evbuf_damaged_fragments_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} found damaged fragments. Check its disk.

      - alert: EvbufStatesDiffer
        expr: evbuf_differing_replicas > 0
        labels: { severity: critical }
        annotations:
          summary: Replicas on {{ $labels.instance }} differ from their owners. Run evbuf status, and go on with no upgrade.

      # An archiver may take such an event away between two scrapes.
      - alert: EvbufQuarantinedEvents
        expr: sum by (run) (evbuf_events{state="quarantined"}) > 0 or on () sum(increase(evbuf_quarantined_events_total[10m])) > 0
        labels: { severity: warning }
        annotations:
          summary: No filter could finish some events{{ with $labels.run }} of run {{ . }}{{ end }}, so they were quarantined.

      - alert: EvbufCertificateEnding
        expr: min(evbuf_certificate_left_seconds) < 180 * 86400
        labels: { severity: warning }
        annotations:
          summary: A host's certificate ends in {{ $value | humanizeDuration }}. Run evbuf credentials --renew.
