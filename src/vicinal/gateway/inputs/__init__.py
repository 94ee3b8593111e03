"""The ways by which readings reach a gateway, besides datagrams: MQTT and HTTP, with JSON payloads."""
