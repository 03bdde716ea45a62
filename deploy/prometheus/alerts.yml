# Example rules. They assume one scrape job per fleet, named cellfleet, on the admin ports.
groups:
  - name: cellfleet
    rules:
      - alert: CellfleetNodeDown
        expr: up{job="cellfleet"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not answered for longer than a restart takes."

      - alert: CellfleetNodeNotReady
        expr: max by (job, instance) (cellfleet_node_state{state!="ready"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready."

      - alert: CellfleetDataDamaged
        expr: cellfleet_damaged_shards + cellfleet_failed_recoveries > 0 or cellfleet_damaged_key_files > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a damaged object. Run cellfleet doctor."

      - alert: CellfleetDateDisputed
        expr: cellfleet_date_disputed > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The store's Date on {{ $labels.instance }} contradicts most wall clocks. Check NTP."

      - alert: CellfleetErrorRateHigh
        expr: |
          sum by (job) (rate(cellfleet_request_duration_seconds_count{status=~"429|5.."}[5m]))
            / sum by (job) (rate(cellfleet_request_duration_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of requests fail or are refused."

      - alert: CellfleetWriteLatencyHigh
        expr: |
          histogram_quantile(0.999,
            sum by (job, le) (rate(cellfleet_request_duration_seconds_bucket{kind="command"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99.9 latency of commands is above 1 s."

      - alert: CellfleetLeasesLost
        expr: sum by (job) (increase(cellfleet_peers_fenced_total[15m])) > 2
        labels: {severity: warning}
        annotations:
          summary: "Nodes are fenced repeatedly. The fence events in the log give the reasons."

      - alert: CellfleetStoreThrottled
        expr: |
          sum by (job) (rate(cellfleet_store_throttles_total[5m]))
            / sum by (job) (rate(cellfleet_store_reads_total[5m]) + rate(cellfleet_store_writes_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The bucket throttles over 1% of requests. Raise --commit-interval."

      - alert: CellfleetCommitsStalled
        expr: cellfleet_commit_lag_seconds > 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Writes on {{ $labels.instance }} wait over 1 s for the bucket."

      - alert: CellfleetKeyMemoryRunningOut
        expr: cellfleet_key_memory_remaining_seconds >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Within 12 hours, {{ $labels.instance }} may refuse new idempotency keys. Add memory or nodes, or lower --key-retention."

      - alert: CellfleetWorkingSetNearLimit
        expr: cellfleet_working_set_bytes / cellfleet_memory_limit_bytes > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The cells in use on {{ $labels.instance }} fill over 80% of --memory-limit. Add nodes."

      - alert: CellfleetMessageOverflow
        expr: rate(cellfleet_message_overflows_total[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Handlers multiply messages, which are now blocked. The log of {{ $labels.instance }} names the handler."

      - alert: CellfleetWakeupsFailing
        expr: rate(cellfleet_wakeups_failed_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Alarms or messages on {{ $labels.instance }} keep failing. Run cellfleet inspect --pending."
