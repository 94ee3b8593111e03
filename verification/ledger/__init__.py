"""A ledger of every reading that senders were confirmed, and every row that readers got, on real processes.

It drives any installed release through its commands, HTTP and MQTT alone. It needs root on Linux, since it
runs in network and mount namespaces of its own, and `nft`, `curl`, `mosquitto` and `minio`.
"""
