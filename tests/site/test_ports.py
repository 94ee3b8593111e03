"""The ports that a site on one machine gets."""

from vicinal.site import ports


def test_nodes_keep_below_a_low_ephemeral_range(tmp_path, monkeypatch):
    (tmp_path / "range").write_text("16384\t32767\n")
    monkeypatch.setattr(ports, "EPHEMERAL", tmp_path / "range")
    nodes = [node for _ in range(20) for node in ports.name_nodes(ports.loopback_addresses(3))]
    assert max(port for node in nodes for port in (node.port, node.link_port)) < 16384
