# The promises and the upgrades, checked from outside

By a model tester who did not write the code, with `verification/blackbox`. Of `vicinal chaos` it uses only the proxies and the MinIO wrapper.

Every reading is a known function of its gateway and window. Some gateways are real processes. The others are played over HTTP, and forget
each report once it is acknowledged, so that nothing can mend a loss. They bring an hour's backlog, and a few send late and twice. One gateway
loses readings, and 7.5% are dead for a minute in every three. Every node is read, a subscriber resumes across nodes, and a webhook listens.
All of it is recorded, and checked afterwards. `tests/chaos/test_blackbox.py` shows that spoiled records fail.
