"""The token of a clean stop, with one rule taken out. The schedules of `patch_run` must catch each."""

from unittest.mock import patch

from vicinal.replication.recovery.tokens import StopTokens
from vicinal.replication.recovery.voting_floor import VotingFloor

_regain = VotingFloor.regain

TOKEN_MUTANTS = {
    "4: it covers windows that closed after the stop": lambda: patch.object(
        VotingFloor, "regain", lambda self, windows: _regain(self, windows.and_from(windows.ranges[-1][1]))
    ),
    "5: catching up does not spend it": lambda: patch.object(StopTokens, "spend", lambda *_: None),
    "6: using it counts as catching up": lambda: patch.object(
        VotingFloor, "caught_up", property(lambda self: self.first == 0 or bool(self.regained.ranges))
    ),
}
