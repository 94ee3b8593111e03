"""A node's `Member`, with only the parts that a test gives it."""

from vicinal.aio import Background
from vicinal.node.cluster.context import NodeContext
from vicinal.node.cluster.member import Listeners, Member


def member_of(site, name, data_dir, clock, access=None, mesh=None, background=None, cells=None):
    node = NodeContext(site, name, data_dir, mesh, clock, background or Background())
    return Member(node, access, cells or {}, Listeners())
