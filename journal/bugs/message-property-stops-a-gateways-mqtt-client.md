# A message property with a byte order mark stopped a gateway's MQTT client

- **Found by:** The model that made MQTT 5 the gateways' first choice, by reading Paho.
- **How it showed:** On a connection by MQTT 5, nothing more was read, and the broker sent that message again on each new one.
- **Cause:** Paho raises on U+FEFF in a property, which Mosquitto passes on.
- **Fix:** The gateway drops a message's properties unread.
- **Test:** `tests/gateway/test_both_clients.py::test_a_message_counts_whatever_properties_it_has`.
