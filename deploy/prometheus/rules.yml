# Alerts about Vicinal itself, for windows of any length. Vicinal sends heat and pollution alerts on its own.
groups:
  - name: vicinal
    rules:
      - alert: VicinalAllNodesDown
        expr: absent(up{job="vicinal"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No central node answers, so nothing is published and no alert can fire.

      - alert: VicinalNotPublishing
        expr: min by (cell) (vicinal_overdue_seconds) > 15
        labels: {severity: critical}
        annotations:
          summary: "Cell {{ $labels.cell }} has missed its 15 s deadline."

      - alert: VicinalWindowsLate
        expr: min by (cell) (vicinal_wait_seconds) > 15
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Cell {{ $labels.cell }} keeps publishing late. `vicinal status` names the cause."

      # A late window shows for 30 s, so on long windows the rule above never sees two in a row.
      - alert: VicinalWindowWasLate
        expr: min by (cell) (vicinal_wait_seconds) > 15
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "Cell {{ $labels.cell }} has published a window late."

      - alert: VicinalNoMajority
        expr: max by (cell) (vicinal_majority or 0 * vicinal_planned_cell) == 0
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "Cell {{ $labels.cell }} has no majority. Gateways keep their reports until it is back."

      - alert: VicinalNodeDown
        expr: up{job="vicinal"} == 0 or vicinal_replica_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. One more failure can stop its cells."

      - alert: VicinalUnderReplicated
        expr: min(vicinal_under_replicated_cells) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} cells lack a replica, and one more failure can stop them. See `vicinal status`."

      - alert: VicinalMoveUnfinished
        expr: max(vicinal_moving_cells) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} cells are still moving a replica. See `vicinal status`."

      - alert: VicinalReplicaWithoutMajority
        expr: vicinal_majority == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot vote in cell {{ $labels.cell }}."

      - alert: VicinalPeerUnheard
        expr: vicinal_peer_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot hear {{ $labels.peer }}."

      - alert: VicinalCatchUpStuck
        expr: vicinal_caught_up == 0 and delta(vicinal_catch_up_remaining_windows[5m]) >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not catching up on cell {{ $labels.cell }}."

      - alert: VicinalNodeProblem
        expr: vicinal_problems > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a problem. `vicinal status` names it."

      - alert: VicinalGatewaysSilent
        expr: min by (cell) (vicinal_silent_gateways / vicinal_gateways) > 0.02
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the gateways of cell {{ $labels.cell }} are silent."

      - alert: VicinalDevicesSilent
        expr: min by (cell) (vicinal_silent_devices / vicinal_devices) > 0.02
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the devices of cell {{ $labels.cell }} are silent."

      # A gateway tells only the node that it calls.
      - alert: VicinalGatewayInTrouble
        expr: max(vicinal_gateways_in_trouble) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A gateway withholds, refuses or drops readings. `vicinal status` names it."

      - alert: VicinalHubInTrouble
        expr: min(vicinal_hubs_in_trouble) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A hub is silent or has a problem. `vicinal status` names it."

      - alert: VicinalBacklogNotDraining
        expr: sum(vicinal_gateway_backlog_reports) > 100 and sum(delta(vicinal_gateway_backlog_reports[5m])) >= 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Gateways hold reports that are not being accepted.

      - alert: VicinalBoundsTooNarrow
        expr: >-
          max by (cell, source, scope, kind)
          ((vicinal_coverage_ratio - vicinal_coverage_target_ratio) and vicinal_coverage_samples >= 200) < -0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Bounds for {{ $labels.scope }} {{ $labels.kind }} hold the truth less often than promised."

      # A probe's 503 is its answer, and no refusal.
      - alert: VicinalReadsRefused
        expr: >-
          sum by (instance) (rate(vicinal_http_requests_total{status=~"429|5..", route!~"/readyz|/safe-to-stop"}[5m]))
          / sum by (instance) (rate(vicinal_http_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of its requests."

  # One rule for each cause that a node can find. See docs/monitoring.md.
  - name: vicinal-causes
    rules:
      - alert: VicinalDiskFull
        expr: vicinal_cause{cause="disk_full"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write, as its disk is full; free some space, or set retention_days."

      - alert: VicinalDiskFailed
        expr: vicinal_cause{cause="disk_failed"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write; repair or replace the disk."

      - alert: VicinalDiskLow
        expr: vicinal_cause{cause="disk_low"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running out of disk; free some space, or set retention_days."

      - alert: VicinalDiskSlow
        expr: vicinal_cause{cause="disk_slow"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a slow disk; stop whatever else loads the disk, or get a faster one."

      - alert: VicinalLinkCut
        expr: vicinal_cause{cause="link_cut"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no answer from another node; if that node runs, repair the network or the firewall between them."

      - alert: VicinalLinkLossy
        expr: vicinal_cause{cause="link_lossy"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a link that loses packets or flaps; have the network between the two nodes checked."

      - alert: VicinalLinkNarrow
        expr: vicinal_cause{cause="link_narrow"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a link that is full; give the link more bandwidth, or move other traffic off it."

      - alert: VicinalLinkSlow
        expr: vicinal_cause{cause="link_slow"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a slow link; bring the nodes within 0.3 s of each other."

      - alert: VicinalCpuShort
        expr: vicinal_cause{cause="cpu_short"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is overloaded; give it more cores, or stop whatever else takes them."
