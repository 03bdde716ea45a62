# promtool test rules alerts.test.yml
# In each case, the first instance or job must alert and the second must not.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: 'up{job="cellfleet", instance="a"}'
        values: '0x20'
      - series: 'up{job="cellfleet", instance="b"}'
        values: '1x17 0 0 0'
    alert_rule_test:
      - eval_time: 20m
        alertname: CellfleetNodeDown
        exp_alerts:
          - exp_labels: {job: cellfleet, instance: a, severity: warning}
            exp_annotations:
              summary: "a has not answered for longer than a restart takes."

  - interval: 1m
    input_series:
      - series: 'cellfleet_node_state{job="cellfleet", instance="a", state="isolated"}'
        values: '1x20'
      - series: 'cellfleet_node_state{job="cellfleet", instance="b", state="ready"}'
        values: '1x20'
    alert_rule_test:
      - eval_time: 20m
        alertname: CellfleetNodeNotReady
        exp_alerts:
          - exp_labels: {job: cellfleet, instance: a, severity: warning}
            exp_annotations:
              summary: "a runs but is not ready."

  - interval: 1m
    input_series:
      - series: 'cellfleet_damaged_shards{job="cellfleet", instance="a"}'
        values: '0x20'
      - series: 'cellfleet_damaged_shards{job="cellfleet", instance="b"}'
        values: '0x20'
      - series: 'cellfleet_failed_recoveries{job="cellfleet", instance="a"}'
        values: '0x19 1'
      - series: 'cellfleet_failed_recoveries{job="cellfleet", instance="b"}'
        values: '0x20'
    alert_rule_test:
      - eval_time: 20m
        alertname: CellfleetDataDamaged
        exp_alerts:
          - exp_labels: {job: cellfleet, instance: a, severity: critical}
            exp_annotations:
              summary: "a found a damaged object. Run cellfleet doctor."

  - interval: 1m
    input_series:
      - series: 'cellfleet_request_duration_seconds_count{job="cellfleet", status="200"}'
        values: '0+980x20'
      - series: 'cellfleet_request_duration_seconds_count{job="cellfleet", status="503"}'
        values: '0+20x20'
      - series: 'cellfleet_request_duration_seconds_count{job="other", status="200"}'
        values: '0+500x20'
      - series: 'cellfleet_request_duration_seconds_count{job="other", status="409"}'
        values: '0+500x20'
      - series: 'cellfleet_request_duration_seconds_count{job="other", status="500"}'
        values: '0+5x20'
    alert_rule_test:
      - eval_time: 20m
        alertname: CellfleetErrorRateHigh
        exp_alerts:
          - exp_labels: {job: cellfleet, severity: critical}
            exp_annotations:
              summary: "Over 1% of requests fail or are refused."

  - interval: 1m
    input_series:
      - series: 'cellfleet_request_duration_seconds_bucket{job="cellfleet", kind="command", le="1.0"}'
        values: '0+9950x20'
      - series: 'cellfleet_request_duration_seconds_bucket{job="cellfleet", kind="command", le="2.5"}'
        values: '0+10000x20'
      - series: 'cellfleet_request_duration_seconds_bucket{job="cellfleet", kind="command", le="+Inf"}'
        values: '0+10000x20'
      - series: 'cellfleet_request_duration_seconds_bucket{job="other", kind="command", le="1.0"}'
        values: '0+9995x20'
      - series: 'cellfleet_request_duration_seconds_bucket{job="other", kind="command", le="2.5"}'
        values: '0+10000x20'
      - series: 'cellfleet_request_duration_seconds_bucket{job="other", kind="command", le="+Inf"}'
        values: '0+10000x20'
    alert_rule_test:
      - eval_time: 20m
        alertname: CellfleetWriteLatencyHigh
        exp_alerts:
          - exp_labels: {job: cellfleet, severity: warning}
            exp_annotations:
              summary: "The p99.9 latency of commands is above 1 s."

  - interval: 1m
    input_series:
      - series: 'cellfleet_peers_fenced_total{job="cellfleet"}'
        values: '0x15 1 2 3 4 4'
      - series: 'cellfleet_peers_fenced_total{job="other"}'
        values: '0x15 1x4'
    alert_rule_test:
      - eval_time: 20m
        alertname: CellfleetLeasesLost
        exp_alerts:
          - exp_labels: {job: cellfleet, severity: warning}
            exp_annotations:
              summary: "Nodes are fenced repeatedly. The fence events in the log give the reasons."

  - interval: 1m
    input_series:
      - series: 'cellfleet_store_throttles_total{job="cellfleet"}'
        values: '0+30x20'
      - series: 'cellfleet_store_reads_total{job="cellfleet"}'
        values: '0+200x20'
      - series: 'cellfleet_store_writes_total{job="cellfleet"}'
        values: '0+800x20'
      - series: 'cellfleet_store_throttles_total{job="other"}'
        values: '0+5x20'
      - series: 'cellfleet_store_reads_total{job="other"}'
        values: '0+200x20'
      - series: 'cellfleet_store_writes_total{job="other"}'
        values: '0+800x20'
    alert_rule_test:
      - eval_time: 20m
        alertname: CellfleetStoreThrottled
        exp_alerts:
          - exp_labels: {job: cellfleet, severity: warning}
            exp_annotations:
              summary: "The bucket throttles over 1% of requests. Raise --commit-interval."

  - interval: 1m
    input_series:
      - series: 'cellfleet_commit_lag_seconds{job="cellfleet", instance="a"}'
        values: '0.05x15 3x4'
      - series: 'cellfleet_commit_lag_seconds{job="cellfleet", instance="b"}'
        values: '0.05x19 3'
    alert_rule_test:
      - eval_time: 20m
        alertname: CellfleetCommitsStalled
        exp_alerts:
          - exp_labels: {job: cellfleet, instance: a, severity: critical}
            exp_annotations:
              summary: "Writes on a wait over 1 s for the bucket."

  - interval: 1m
    input_series:
      - series: 'cellfleet_working_set_bytes{job="cellfleet", instance="a"}'
        values: '90x20'
      - series: 'cellfleet_working_set_bytes{job="cellfleet", instance="b"}'
        values: '70x20'
      - series: 'cellfleet_memory_limit_bytes{job="cellfleet", instance="a"}'
        values: '100x20'
      - series: 'cellfleet_memory_limit_bytes{job="cellfleet", instance="b"}'
        values: '100x20'
    alert_rule_test:
      - eval_time: 20m
        alertname: CellfleetWorkingSetNearLimit
        exp_alerts:
          - exp_labels: {job: cellfleet, instance: a, severity: warning}
            exp_annotations:
              summary: "The cells in use on a fill over 80% of --memory-limit. Add nodes."

  - interval: 1m
    input_series:
      - series: 'cellfleet_wakeups_failed_total{job="cellfleet", instance="a"}'
        values: '0+1x20'
      - series: 'cellfleet_wakeups_failed_total{job="cellfleet", instance="b"}'
        values: '0x17 4 4 4'
    alert_rule_test:
      - eval_time: 20m
        alertname: CellfleetWakeupsFailing
        exp_alerts:
          - exp_labels: {job: cellfleet, instance: a, severity: warning}
            exp_annotations:
              summary: "Alarms or messages on a keep failing. Run cellfleet inspect --pending."

  - interval: 15s
    input_series:
      - series: 'cellfleet_message_overflows_total{job="cellfleet", instance="a"}'
        values: '0+3x20'
      - series: 'cellfleet_message_overflows_total{job="cellfleet", instance="b"}'
        values: '0x17 4 4 4'
    alert_rule_test:
      - eval_time: 5m
        alertname: CellfleetMessageOverflow
        exp_alerts:
          - exp_labels: {job: cellfleet, instance: a, severity: critical}
            exp_annotations:
              summary: "Handlers multiply messages, which are now blocked. The log of a names the handler."

  - interval: 1m
    input_series:
      - series: 'cellfleet_key_memory_remaining_seconds{job="cellfleet", instance="a"}'
        values: '30000-60x20'
      - series: 'cellfleet_key_memory_remaining_seconds{job="cellfleet", instance="b"}'
        values: '-1x20'
    alert_rule_test:
      - eval_time: 20m
        alertname: CellfleetKeyMemoryRunningOut
        exp_alerts:
          - exp_labels: {job: cellfleet, instance: a, severity: warning}
            exp_annotations:
              summary: "Within 12 hours, a may refuse new idempotency keys. Add memory or nodes, or lower --key-retention."
