# After a link healed, `status` blamed clocks that were right

- **Found by:** A model tester, at ec1130d2.
- **How it showed:** 26 s after a cut of 45 s, "the gateway's clock is off by -66.4 s", and a stale backlog.
- **Cause:** A gateway reset only large requests when it gave up, so the kernel delivered small ones later. The node took their age for a clock's error, and kept them as the newest status.
- **Fix:** Every request that times out is reset. Old gateways and queues on the path still deliver late, so the node does not blame a `steady` clock that seems behind, and orders such a gateway's statuses by when they were sent. A clock that really is behind is told so in the receipt, and its gateway names it.
- **Cost:** Such a clock is named one request later.
- **Test:** `tests/node/test_statuses.py`, `tests/gateway/test_busy_nodes.py::test_a_small_request_that_is_given_up_is_reset_so_that_the_kernel_cannot_send_it_later`
- **Script:** `healed-link-makes-status-blame-gateway-clocks.py`
