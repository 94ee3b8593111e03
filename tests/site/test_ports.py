"""The ports that a site on one machine gets."""

from vicinal.site.provisioning import port_allocation


def test_nodes_keep_below_a_low_ephemeral_range(tmp_path, monkeypatch):
    (tmp_path / "range").write_text("16384\t32767\n")
    monkeypatch.setattr(port_allocation, "EPHEMERAL", tmp_path / "range")
    nodes = [
        node for _ in range(20) for node in port_allocation.name_nodes(port_allocation.loopback_addresses(3))
    ]
    assert max(port for node in nodes for port in (node.port, node.link_port)) < 16384
