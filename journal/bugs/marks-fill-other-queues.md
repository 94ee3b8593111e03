# Marks never ceased, and went into other gateways' queues

- **Found by:** A model tester, at e6eaedb1.
- **Regression of:** 93ad37cb.
- **How it showed:** Three gateways on `#`, with 1.5 readings a second between them, sent 1.9 marks a second. Each would count toward a dead one's queue, and ec1130d2 called them bad messages.
- **Cause:** A mark's acknowledgement ended the quiet time, so another was due before the next quiet could be seen. A wildcard matched them all.
- **Fix:** Probes come twice as often just after a mark. A gateway whose topic matches marks puts a `$` before its own.
- **Still open:** A client on `#` still gets the marks of gateways with narrower topics.
- **Test:** `tests/gateway/test_freshness.py::test_marks_cease_once_a_topic_is_quiet`, and `tests/gateway/test_queues.py::test_a_gateway_that_takes_every_topic_puts_no_marks_in_the_queue_of_another`.
