# A site with no token was served under any host name

- **Found by:** A model tester.
- **How it showed:** A request with `Host: elsewhere.example`, as a browser sends after DNS rebinding, got all sensors.
- **Cause:** Only `Origin` was checked, and a page's own origin needs no CORS header.
- **Fix:** Such a site answers 403 unless the host is an address, `localhost` or a name with no dot. Public DNS has none of
  those, and proxies name their upstreams so. Whoever controls the local resolver could still use a name with no dot.
- **Cost:** A proxy that passes a domain name on needs `open_to_all`.
- **Test:** `tests/site/test_exposure.py::test_a_site_with_no_token_is_served_under_no_name_that_a_stranger_could_own`.
- **Script:** `loopback-site-serves-any-host-name.py`.
