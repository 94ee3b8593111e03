"""What a node is asked before it, or a peer, is stopped or upgraded."""

from vicinal.replication.messages import Message


class AskFitness(Message, frozen=True, tag="AskFitness"):
    """Answered by `Fitness`."""


class CellFitness(Message, frozen=True, tag="CellFitness"):
    newest_window: int
    lack: str = ""
    """Why the replica cannot be one of only two, as words that follow its node's name."""
    may_lead: bool = True
    """False while it would hold up a window, as it has yet to learn which gateways to wait for."""


class Fitness(Message, frozen=True, tag="Fitness"):
    """Whether a node could carry on without one of its peers."""

    release: str
    levels: tuple[int, ...]
    configuration: int
    """The number of its newest."""
    hears: tuple[str, ...]
    cells: dict[str, CellFitness]
    lack: str = ""
    """As in `CellFitness`, but of the whole node."""


class AskToStop(Message, frozen=True, tag="AskToStop"):
    """Asks a node whether it is safe to stop. Answered by `Obstacles`."""


class Obstacles(Message, frozen=True, tag="Obstacles"):
    reasons: list[str]
    """None if it is safe."""


RestartRequest = AskFitness | AskToStop
RestartReply = Fitness | Obstacles
