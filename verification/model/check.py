"""Builds and runs a Spin model. Needs `spin` and a C compiler."""

import re
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

RULES = {
    1: "sync before sending",
    2: "prepare first",
    3: "accept an adopted value again",
    5: "a repeated report needs a majority",
    7: "a commit names its ballot, and is synced before anything is dropped",
    8: "a read asks a peer",
    81: "the peer holds exactly the same, not more",
    9: "catch up after a restart",
    91: "catch up from both peers",
    92: "catch up on votes",
    93: "fetch votes and reports before blocks",
    11: "no vote before the close",
    111: "edits are numbered by Paxos",
    112: "a registrar hears both peers before it votes",
    113: "an edit takes no fences",
    114: "a node goes on although gateways know a newer edit",
    121: "an edit takes no sensor to another cell",
    122: "a retired sensor's cell is remembered",
    123: "a revision keeps its block's list",
    124: "reports are stored as sent",
    125: "a report with an unknown roster stays unused",
    126: "any gateway that was given a sensor may speak for it",
    127: "the fullest report wins",
    128: "a retired sensor's reports still go to its cell",
    131: "a node fetches a sender's edit before it answers",
    132: "a node answers only a sender that has its edit",
    133: "an heir catches up from both peers",
    134: "a seat is handed over only when the other replicas have caught up",
    141: "'no such sensor' is confirmed",
    142: "a block is read under the list that it names",
    143: "the newest row is searched for in older blocks",
    151: "a new registrar goes unheard only if the recut was found undecided",
    152: "only all the old registrars can show that",
    161: "a restarted pair keeps its fences",
    162: "a pair with one accept keeps them, even if a recut needs three",
    171: "a change that alters results is on a write quorum of registrars",
    172: "the operator asks each twice, and counts one boot's answers",
    173: "a registrar that has lost its disk fetches the chain in its start read",
    174: "the start read asks each twice",
    180: "a start finds every confirmed move",
    181: "an heir waits until its entry is confirmed",
    182: "an heir waits until both survivors have its entry",
    183: "replicas answer only under the same epoch",
    184: "an heir catches up",
    185: "sources are given up only if both survivors have caught up",
    186: "a survivor that restarts catches up from the sources too",
    187: "a catch-up begins with the sources",
    188: "a second move waits for the first, unless it replaces the heir",
    189: "the trust that a token gave ends when its holder loses its seat",
    191: "a registrar merges others' votes before it votes",
    192: "it merges those of N + 2 - Q",
    193: "a vote counts only if its registrar has not restarted when a majority has voted",
    201: "a change of registrars is confirmed on the outgoing ones too",
    202: "they stay outgoing until an entry is confirmed",
    203: "a start read goes by the registrars of the newest entry that it finds",
    204: "only a read quorum of registrars mends a lost chain",
    211: "a replica stops before it takes a token",
    212: "one peer holds the token",
    213: "its holder keeps it only in memory",
    214: "its holder issues it, so that no deposit can come late",
    215: "using a token spends it",
    216: "catching up from its holder spends it",
    217: "it covers only closed windows",
    218: "it covers only windows that the replica was trusted with",
    219: "it names the digest of the store",
    220: "using a token is not catching up",
    231: "a rebuilt cell's serials jump",
    232: "also in windows that the survivor lacks",
    233: "the lost replicas are shut out by the epoch",
    234: "the heirs wait until the survivor has the entry",
    235: "they catch up before they vote on older windows",
    236: "readers add the floor to a block that has not been raised",
    237: "a window that the survivor lacks is not read as unpublished",
    241: "the leaver of an announced move starts only once it has heard two of the other three",
    242: "an heir does without one survivor only if the leaver has its entry",
    243: "only a leaver that has not restarted stands in for a survivor in the catch-up",
    244: "and only for an heir that has not restarted",
    251: "replicas that have all lost their disks wait for a floor",
    254: "a floor covers only windows that a majority claim",
}
PROGRESS = 999
"""In place of a rule: a violation then shows that the model does get as far as it should."""
MODELS = {
    "register": (1, 2, 3, 7, 9, 91, 92, 93, 11),
    "reports": (1, 5, 7, 91, 93),
    "reads": (8, 81, 9, 91),
    "chain": (111, 112, 113, 114),
    "edits": (121, 122, 123, 124, 125, 126, 127, 128),
    "level": (131, 132, 133, 134),
    "newest": (141, 142, 143),
    "recut": (151, 152, 161, 162),
    "boot": (171, 172, 173, 174),
    "moves": (180, 181, 182, 183, 184, 185, 186, 187, 188, 189, 241, 242, 243, 244),
    "votes": (191, 192, 193),
    "joint": (201, 202, 203, 204),
    "rebuild": tuple(range(231, 238)),
    "floors": (251, 254),
    "stop": tuple(range(211, 221)),
}
"""Each model, and the rules that it can do without."""
SIZES = {"BALLOTS": 3, "RESTARTS": 1, "REGISTRARS": 4, "ENTRIES": 2, "MOVES": 1, "DATA": 2}
"""Those of a quick search. In the models that include shared.h, 0 restarts stands for no limit."""
SIZES_OF = {
    "stop": {"BALLOTS": 2, "RESTARTS": 2, "DATA": 1},
    213: {"RESTARTS": 3},
    220: {"DATA": 2},
    "moves": {"BALLOTS": 2, "RESTARTS": 2},
    182: {"DATA": 3, "RESTARTS": 1},
    188: {"MOVES": 2, "RESTARTS": 1},
    189: {"TOKENS": 1, "DATA": 3},
    **{rule: {"ANNOUNCED": 1, "DATA": 3, "RESTARTS": 1} for rule in range(241, 245)},
}
"""For the models and rules that need others."""


@dataclass(frozen=True)
class Search:
    states: int
    violated: bool


def search(model, without=0, **sizes):
    """Raises if the search was cut short without finding a violation."""
    source = Path(__file__).with_name(f"{model}.pml")
    sizes = SIZES | SIZES_OF.get(model, {}) | SIZES_OF.get(without, {}) | sizes
    with tempfile.TemporaryDirectory() as folder:

        def run(*command):
            return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout

        run(
            "spin",
            f"-DWITHOUT={without}",
            f"-DPROGRESS={PROGRESS}",
            *(f"-D{name}={size}" for name, size in sizes.items()),
            "-a",
            str(source),
        )
        optimised = (
            "-O0" if without else "-O2"
        )  # A violation is usually found sooner than pan.c is optimised.
        run("cc", optimised, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=60000", "-o", "pan", "pan.c")
        output = run("./pan", "-E", "-n", "-m5000000", "-w24")
    violated = "assertion violated" in output
    if not violated and ("errors: 0" not in output or "not completed" in output or "too small" in output):
        raise RuntimeError(f"the search of {model} did not finish:\n{output}")
    return Search(int(float(re.search(r"([\d.e+]+) states, stored", output)[1])), violated)
