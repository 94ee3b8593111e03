# A gateway kept its input's old certificate

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After its bundle was renewed, senders still saw the old one.
- **Cause:** The files were read once, for HTTP and for MQTT.
- **Fix:** Each new connection uses the files as they are, or the last usable ones.
- **Test:**
  `tests/gateway/test_inputs.py::test_http_shows_a_renewed_certificate_and_keeps_it_while_the_file_is_damaged`.
- **Script:** `gateway-keeps-old-http-certificate.py`
