# Run with `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: An error fires at once, and a warning only if it lasts
    interval: 1m
    input_series:
      - { series: 'rampart_cause{instance="a", code="storage_error"}', values: 0 1 }
      - { series: 'rampart_cause{instance="a", code="lagging"}', values: 1 1 0x8 }
      - { series: 'rampart_cause{instance="a", code="slow_servers"}', values: 1x9 }
      - { series: 'rampart_cause_info{instance="a", code="storage_error", severity="error"}', values: 1x9 }
      - { series: 'rampart_cause_info{instance="a", code="lagging", severity="warning"}', values: 1x9 }
      - { series: 'rampart_cause_info{instance="a", code="slow_servers", severity="warning"}', values: 1x9 }
    alert_rule_test:
      - eval_time: 1m
        alertname: RampartError
        exp_alerts:
          - exp_labels: { instance: a, code: storage_error, severity: critical }
            exp_annotations: { summary: "a reports storage_error, which needs an operator." }
      - { eval_time: 1m, alertname: RampartWarning, exp_alerts: [] }
      - eval_time: 6m
        alertname: RampartWarning
        exp_alerts:
          - exp_labels: { instance: a, code: slow_servers, severity: warning }
            exp_annotations: { summary: "a reports slow_servers." }
  - name: Only a federation that tolerates faults can lose its margin
    interval: 1m
    input_series:
      - { series: 'rampart_fault_margin{instance="a"}', values: 1 0x4 }
      - { series: 'rampart_max_faulty_members{instance="a"}', values: 1x5 }
      - { series: 'rampart_fault_margin{instance="single"}', values: 0x5 }
      - { series: 'rampart_max_faulty_members{instance="single"}', values: 0x5 }
    alert_rule_test:
      - eval_time: 3m
        alertname: RampartNoFaultMargin
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: "a sees so many members that are absent or lack shards that one more failure can stop commits or lose entries." }
  - name: Members without shards are reported also while a margin remains
    interval: 1m
    input_series:
      - { series: 'rampart_members_without_shards{instance="a"}', values: 0 2x4 }
      - { series: 'rampart_members_without_shards{instance="b"}', values: 0 1 0x3 }
    alert_rule_test:
      - eval_time: 3m
        alertname: RampartMembersLackShards
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "a sees members that lack shards. Replace no disk of a member while another is not current." }
  - name: Refusals of invalid events do not count
    interval: 1m
    input_series:
      - { series: 'rampart_api_refused_events_total{instance="a", code="overloaded"}', values: 0+600x20 }
      - { series: 'rampart_api_refused_events_total{instance="b", code="invalid_signature"}', values: 0+600x20 }
    alert_rule_test:
      - eval_time: 15m
        alertname: RampartRefusesSubmissions
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "a refuses over one event a second as overloaded or unavailable." }
