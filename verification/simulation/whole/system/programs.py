"""Starts `python -m` and `python -c` commands as simulated processes, which share this interpreter."""

import importlib.util
import io
import os
import socket
import stat
import subprocess
import sys
from functools import cache, partial

START_S = 0.2, 0.9
"""The least and the most that an interpreter takes to start."""


class Programs:
    def __init__(self, kernel):
        self._kernel = kernel

    def popen(self, command, pass_fds=(), **_):
        """All processes share one table of descriptors, so those that are passed get new numbers."""
        parent = self._kernel.process
        child = type(parent)(self._kernel, parent.machine, parent.name, parent.output, parent)
        passed = {str(descriptor): os.dup(descriptor) for descriptor in pass_fds}
        for descriptor in passed.values():
            if stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                end = socket.socket(fileno=os.dup(descriptor))
                child.at_exit[partial(end.shutdown, socket.SHUT_RDWR)] = None
        child.command = [str(passed.get(word, word)) for word in command]
        child.start(partial(_interpret, child), self._kernel.random.uniform(*START_S))
        return child

    def run(self, command, **_):
        child = self.popen(command)
        child.output, child.errors = io.StringIO(), io.StringIO()
        code = child.wait()
        output, errors = child.output.getvalue(), child.errors.getvalue()
        print("$", *command[3:], f"\n{output}{errors}", end="")
        return subprocess.CompletedProcess(command, code, output, errors)

    def execv(self, _, command):
        process = self._kernel.process
        process.command = list(map(str, command))
        process.exec(partial(_interpret, process), self._kernel.random.uniform(*START_S))


def _interpret(process):
    """Programs read their arguments before they first block, so they can share `sys.argv`."""
    option, target, *arguments = (word for word in process.command[1:] if word != "-P")
    sys.argv = [target, *arguments]
    if option == "-c":
        exec(target, {"__name__": "__main__"})
    else:
        spec, code = _compiled(process.machine.installed(target))
        exec(code, vars(importlib.util.module_from_spec(spec)) | {"__name__": "__main__"})


@cache
def _compiled(module):
    spec = importlib.util.find_spec(module)
    if spec.submodule_search_locations:
        return _compiled(f"{module}.__main__")
    return spec, spec.loader.get_code(module)
