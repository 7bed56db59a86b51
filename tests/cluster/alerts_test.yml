# For `promtool test rules`: a healthy cluster raises nothing, and a broken one raises everything.
rule_files: [../../deploy/alerts.yml]
tests:
  - name: healthy
    interval: 1m
    input_series:
      - {series: 'up{job="moehub", instance="c0"}', values: 1x20}
      - {series: 'moehub_serving{instance="c0"}', values: 1x20}
      - {series: 'moehub_api_connections{instance="c0"}', values: 9x20}
      - {series: 'moehub_keys_stale{instance="c0"}', values: 0x20}
      - {series: 'moehub_group_min_copies{group="0"}', values: 2x20}
      - {series: 'moehub_node_state{node="w0", state="up"}', values: 1x20}
      - {series: 'moehub_node_slow{node="w0"}', values: 0x9 1 0x9}
      - {series: 'moehub_node_clock_offset_seconds{node="c1", role="coordinator"}', values: 0.01x20}
      - {series: 'moehub_node_disk_damaged{node="c1"}', values: 0x20}
      - {series: 'moehub_node_disk_damaged_timestamp_seconds{node="c1"}', values: 0x20}
      - {series: 'moehub_node_flipped_bit_timestamp_seconds{node="w0"}', values: 0x20}
      - {series: 'moehub_node_miscomputed_timestamp_seconds{node="w0"}', values: 0x20}
      - {series: 'moehub_api_errors_total{code="stalled"}', values: 4x20}
      - {series: 'vllm:inter_token_latency_seconds_bucket{le="0.01"}', values: 0+999x20}
      - {series: 'vllm:inter_token_latency_seconds_bucket{le="+Inf"}', values: 0+1000x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}

  - name: broken
    interval: 1m
    input_series:
      - {series: 'moehub_serving{instance="c0"}', values: 0x20}
      - {series: 'moehub_serving{instance="w1"}', values: 1x20}
      - {series: 'moehub_api_connections{instance="c0"}', values: 9x20}
      - {series: 'moehub_keys_stale{instance="c0"}', values: 1x20}
      - {series: 'moehub_group_min_copies{group="0"}', values: 1x20}
      - {series: 'moehub_node_state{node="w0", state="down"}', values: 1x20}
      - {series: 'moehub_node_slow{node="w1"}', values: 1x20}
      - {series: 'moehub_node_clock_offset_seconds{node="c1", role="coordinator"}', values: -9x20}
      - {series: 'moehub_node_disk_damaged{node="c1"}', values: 1x20}
      - {series: 'moehub_node_disk_damaged_timestamp_seconds{node="c1"}', values: 60x20}
      - {series: 'moehub_node_flipped_bit_timestamp_seconds{node="w1"}', values: 60x20}
      - {series: 'moehub_node_miscomputed_timestamp_seconds{node="w1"}', values: 60x20}
      - {series: 'moehub_api_errors_total{code="stalled"}', values: 0+1x20}
      - {series: 'moehub_api_errors_total{code="diverged"}', values: 0x15 1x4}
      - {series: 'moehub_api_errors_total{code="overloaded"}', values: 0+60x20}
      - {series: 'vllm:inter_token_latency_seconds_bucket{le="0.04"}', values: 0+900x20}
      - {series: 'vllm:inter_token_latency_seconds_bucket{le="0.1"}', values: 0+1000x20}
      - {series: 'vllm:inter_token_latency_seconds_bucket{le="+Inf"}', values: 0+1000x20}
    promql_expr_test:
      - {expr: 'count(count by (alertname) (ALERTS{alertstate="firing"}))', eval_time: 20m, exp_samples: [{value: 15}]}

  - name: flipped bits, of which the coordinator forgets those of a node that stays down
    interval: 5m
    input_series:
      - {series: 'moehub_node_flipped_bit_timestamp_seconds{node="back"}', values: 60x600}
      - {series: 'moehub_node_state{node="back", state="up"}', values: 1x600}
      - {series: 'moehub_node_flipped_bit_timestamp_seconds{node="gone"}', values: 60x3 stale}
      - {series: 'moehub_node_state{node="gone", state="down"}', values: 1x600}
      - {series: 'moehub_node_flipped_bit_timestamp_seconds{node="mended"}', values: 60x3 0x597}
      - {series: 'moehub_node_state{node="mended", state="down"}', values: 1x600}
    promql_expr_test:
      - expr: 'count by (node) (ALERTS{alertname="MoehubBitFlipped", alertstate="firing"})'
        eval_time: 23h
        exp_samples: [{labels: '{node="back"}', value: 1}, {labels: '{node="gone"}', value: 1}]
      - expr: 'count by (node) (ALERTS{alertname="MoehubBitFlipped", alertstate="firing"})'
        eval_time: 48h
        exp_samples: [{labels: '{node="gone"}', value: 1}]

  - name: a change left half done
    interval: 1m
    input_series:
      - {series: 'moehub_group_pending_changes{group="0"}', values: 1x400}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MoehubChangePending", alertstate="firing"})', eval_time: 390m, exp_samples: [{value: 1}]}
