# Prometheus alert rules. Scrape the server's own API port under the job name `rampart`.
# docs/operations.md has a procedure for each cause.
groups:
  - name: rampart
    rules:
      - alert: RampartDown
        expr: up{job="rampart"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: RampartNotCurrent
        expr: rampart_state{state="current"} == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is not current. Run rampart status for the cause."
      - alert: RampartError
        expr: rampart_cause == 1 and ignoring (severity) rampart_cause_info{severity="error"}
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}, which needs an operator."
      - alert: RampartWarning
        expr: rampart_cause == 1 and ignoring (severity) rampart_cause_info{severity="warning"}
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}."
      - alert: RampartNoFaultMargin
        # A federation of fewer than four members never has a margin.
        expr: rampart_fault_margin <= 0 and rampart_max_faulty_members > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} sees so many members that are absent or lack shards that one more failure can stop commits or lose entries."
      - alert: RampartMembersLackShards
        expr: rampart_members_without_shards > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sees members that lack shards. Replace no disk of a member while another is not current."
      - alert: RampartVoteRequested
        expr: rampart_cause{code="vote_requested"} == 1
        for: 1h
        labels: { severity: info }
        annotations:
          summary: "A proposal lacks the vote of {{ $labels.instance }}. Run rampart proposal list."
      - alert: RampartEquivocation
        expr: rampart_equivocators > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has proof that members signed two vertices of one round."
      - alert: RampartSlowSubmissions
        expr: histogram_quantile(0.99, rate(rampart_api_submit_seconds_bucket[5m])) > 5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of the submissions to {{ $labels.instance }} is above 5 s."
      - alert: RampartRefusesSubmissions
        expr: sum without (code) (rate(rampart_api_refused_events_total{code=~"overloaded|unavailable"}[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses over one event a second as overloaded or unavailable."
      - alert: RampartSlowDisk
        expr: histogram_quantile(0.9, rate(rampart_wal_write_seconds_bucket[5m])) > 0.25
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A tenth of the writes of {{ $labels.instance }} take over 250 ms, which delays its rounds."
