# Prometheus rules for a scrape job named "moehub". docs/operating/monitoring.md has a runbook for each.
groups:
  - name: moehub
    rules:
      - alert: MoehubNotServing
        expr: max(moehub_serving and on (instance) moehub_api_connections) == 0 or absent(moehub_api_connections)
        for: 30s
        labels: {severity: page}
        annotations: {summary: No coordinator can serve.}

      - alert: MoehubTokensDiverged
        expr: sum(increase(moehub_api_errors_total{code="diverged"}[15m])) > 0 or sum(increase(moehub_probe_total{name="streams.ended_diverged"}[15m])) > 0
        labels: {severity: page}
        annotations: {summary: Two machines computed different tokens for one stream.}

      - alert: MoehubLastCopy
        expr: max by (group) (moehub_group_min_copies) < 2
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Part of the model is on fewer than two machines of group {{ $labels.group }}."}

      - alert: MoehubStreamsStalled
        expr: sum(increase(moehub_api_errors_total{code="stalled"}[5m])) > 0
        labels: {severity: page}
        annotations: {summary: Readers were sent away because their streams made no progress.}

      - alert: MoehubDiskDamaged
        expr: max by (node) (moehub_node_disk_damaged) == 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The stream store of {{ $labels.node }} is damaged and has not been repaired."}

      - alert: MoehubDiskWasDamaged
        expr: max by (node) (moehub_node_disk_damaged_timestamp_seconds > 0) > time() - 3600
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.node }} returned wrong bytes in the last hour."}

      # A coordinator that restarts knows nothing of a node that stays down, so this looks back.
      - alert: MoehubBitFlipped
        expr: >-
          max by (node) (last_over_time(moehub_node_flipped_bit_timestamp_seconds[1d]) > 0) > time() - 86400
          or max by (node) (last_over_time(moehub_node_flipped_bit_timestamp_seconds[15d]) > 0)
          and on (node) moehub_node_state{state="down"}
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} has found a flipped bit in its memory, in the last day or before it went down."}

      - alert: MoehubNodeMiscomputed
        expr: >-
          max by (node) (moehub_node_miscomputed_timestamp_seconds > 0) > time() - 86400
          or max by (node) (moehub_node_miscomputed_timestamp_seconds > 0) and on (node) moehub_node_state{state="down"}
        labels: {severity: page}
        annotations: {summary: "An audit went against {{ $labels.node }}, so some answers may be wrong. `moehub status` says which."}

      - alert: MoehubNodeUnhealthy
        expr: moehub_serving == 0 or up{job="moehub"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} fails its health check or cannot be scraped."}

      - alert: MoehubNodeDown
        expr: max by (node) (moehub_node_state{state=~"down|failed"}) == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is down or has failed."}

      - alert: MoehubNodeSlow
        expr: max by (node) (avg_over_time(moehub_node_slow[5m])) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is a straggler."}

      - alert: MoehubTokenGapHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(vllm:inter_token_latency_seconds_bucket[5m]))) > 0.04
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The p99 gap between tokens is over 40 ms, the pace of 25 tokens a second."}

      - alert: MoehubOverloaded
        expr: sum(rate(moehub_api_errors_total{code="overloaded"}[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: Requests are being refused for lack of room.}

      - alert: MoehubClockSkew
        expr: max by (node) (abs(moehub_node_clock_offset_seconds{role="coordinator"})) > 2
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.node }} is over 2 s from another coordinator's."}

      - alert: MoehubChangePending
        expr: max by (group) (moehub_group_pending_changes) > 0
        for: 6h
        labels: {severity: ticket}
        annotations: {summary: "An edit or an upgrade is not in force on every node of group {{ $labels.group }}."}

      - alert: MoehubKeysUnreadable
        expr: moehub_keys_stale == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot read all of the keys file, and refuses the keys that it cannot read."}
