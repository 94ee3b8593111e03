"""Finds out which nodes hold a configuration, in a way that outlasts the loss of a disk."""

from collections.abc import Awaitable, Callable

from vicinal.replication.reconfiguration.messages import AcceptorState, AskAcceptor

AskAll = Callable[[AskAcceptor, list[str]], Awaitable[dict[str, AcceptorState]]]
"""Asks the named nodes at once, and returns the answers of those that give one."""


async def holders_of(number: int, nodes: list[str], ask_all: AskAll) -> set[str]:
    """Each node is asked twice, and counts only if one boot gave both answers.

    So all held the configuration at one moment, and one that then loses its disk finds it on another's.
    """
    once = await ask_all(AskAcceptor(False), nodes)
    twice = await ask_all(AskAcceptor(False), [name for name in once if once[name].attempt[0] >= number])
    return {name for name in twice if once[name].boot == twice[name].boot}
