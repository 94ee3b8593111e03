# Details behind docs/monitoring.md

Passages that [the page](../../docs/monitoring.md) shortens or leaves out, in its order.

`vicinal status SITE [--json]` asks every node, so it works while some are down. `SITE` may be a reader's bundle. It
shows:

- which nodes are down, catching up or without a majority;
- each cell's newest window and its delay;
- which gateways are silent and since when, and how many reports they have yet to deliver;
- trouble with disks, clocks, settings, receivers or a credential's overlap that is about to end, and what to do about it;
- how often recent bounds held the truth, both for hidden live sensors (`shadow`) and by late data.

Each node measures its disk, its timers and its links, and names the cause of trouble with its remedy. `--json` has them as
`vitals` and `diagnoses`.

| Replicas | `vicinal_planned_cell`, `vicinal_majority`, `vicinal_readable`, `vicinal_caught_up`, `vicinal_catch_up_remaining_windows`, `vicinal_pending_reports`, `vicinal_archive_lag_seconds`, `vicinal_reports_stored_total`, `vicinal_reports_stored_plain_total` (the part that took the quick path: normally nearly all) |
| Healing, for the whole site | `vicinal_under_replicated_cells`, `vicinal_moving_cells`, `vicinal_spares` |
| This node | `vicinal_peer_up`, `vicinal_replica_up`, `vicinal_problems`, `vicinal_clock_offset_seconds` |
| Hubs | `vicinal_hubs_in_trouble`: those that have a problem, or that the node has not heard for 30 s |
| [Causes](../../docs/monitoring.md#causes) | `vicinal_cause`, `vicinal_disk_free_bytes`, `vicinal_disk_sync_seconds`, `vicinal_timer_lag_seconds`, `vicinal_peer_round_trip_seconds`, `vicinal_peer_loss_ratio`, `vicinal_peer_rate_bytes_per_second` |
| Gateways | `vicinal_gateways`, `vicinal_silent_gateways`, `vicinal_silent_gateways_connected`, `vicinal_gateways_with_notices`, `vicinal_gateways_fallen_back`, `vicinal_gateway_backlog_reports` |
| Bounds | `vicinal_coverage_ratio`, `vicinal_coverage_target_ratio`, `vicinal_coverage_samples`, `vicinal_estimator` |
| Districts' newest `mean`, `lo` and `hi`, at 95% | `vicinal_district_pm25_micrograms_per_cubic_meter`, `vicinal_district_temperature_celsius`, `vicinal_district_noise_decibels` and so on; `vicinal_district_observed_ratio`, `vicinal_district_unknown` |
| Alerts | `vicinal_alert_level` (0 none, 1 warning, 2 alert), `vicinal_alert_verdict`, `vicinal_alert_probability`, `vicinal_alert_average` |
| Deliveries | `vicinal_receiver_up`, `vicinal_receiver_pending_messages` |
| Reads | `vicinal_http_requests_total`, `vicinal_http_request_duration_seconds`, `vicinal_subscribers`, `vicinal_borrowed_answers_total` |
| Overload | `vicinal_connections_shed_total`, `vicinal_slow_readers_dropped_total`, `vicinal_heavy_reads_waiting`, `vicinal_read_lag_seconds`, `vicinal_link_connections_total`, `vicinal_link_handshakes_total`, `vicinal_link_evictions_total`, `vicinal_link_datagrams_total`, `vicinal_link_datagrams_taken_total`, `vicinal_link_datagrams_shed_total` |

Use `/readyz` for load balancers. It fails:

- after any start, until the node has caught up, since its disk may be an old copy, and until it can read history;
- while a cell's other replicas are heard, but none confirms this node's newest window;
- while a cell has a majority, but its next window is over 15 s late;
- if the node can read no cell at all.

A sound node stays ready when one of its cells loses its other replicas, or when it restarts with a peer down, on a disk
that is not empty or restored. It cannot catch up without that peer, so a rollout must wait for `/readyz?rollout=true`, which fails
then too. In the answer, `failing_receivers` counts the receivers that alerts do not reach. Neither probe needs a token.
`GET /v1/status` gives one node's own view, in which `now_s` is the agreed time unless `clock_agreed` is false.

## Metrics by subject

| To watch | Metrics |
|---|---|
| The deadline | `vicinal_newest_window_age_seconds`, which must stay under the window's length plus 15; `vicinal_wait_seconds`, `vicinal_publish_delay_seconds`, `vicinal_grace_seconds` |
| Replicas | `vicinal_majority`, `vicinal_readable`, `vicinal_caught_up`, `vicinal_under_replicated_cells`, `vicinal_archive_lag_seconds` |
| Trouble | `vicinal_problems`, `vicinal_cause`, `vicinal_peer_up`, `vicinal_hubs_in_trouble` |
| Gateways | `vicinal_silent_gateways`, `vicinal_gateways_with_notices`, `vicinal_gateway_backlog_reports` |
| Bounds | `vicinal_coverage_ratio`, `vicinal_coverage_target_ratio` |
| Districts' newest `mean`, `lo` and `hi`, at 95% | `vicinal_district_temperature_celsius` and so on |
| Alerts | `vicinal_alert_level` (0 none, 1 warning, 2 alert), `vicinal_receiver_up` |
| Overload | `vicinal_connections_shed_total`, `vicinal_read_lag_seconds` |
