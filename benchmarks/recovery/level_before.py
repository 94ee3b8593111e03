"""Takes the code of the level before this checkout's from Git history."""

import subprocess
import sys
import sysconfig
import venv
from pathlib import Path

ROOT = Path(__file__).parents[2]
COMMITS = {
    1: "85dca58e2641427bcedb370b9e71e9253a582618",
    2: "4dece0a2862d71b2d902dfab0ff487c04c1fbbf5",
    3: "ec1130d25856c1be872b85a7fab25ac70157b9fd",
    4: "2aa65bc07296e8bb416ba57def0ce9cac7d47d2e",
}
LEVEL_BEFORE = COMMITS[max(COMMITS)]
"""Each is the last commit of its level."""


def unpack_level_before(folder: Path, level: int = max(COMMITS)) -> bool:
    """Writes its `src` in the folder. False if Git lacks it."""
    try:
        archive = subprocess.run(
            ["git", "-C", ROOT, "archive", COMMITS[level], "src"], capture_output=True, check=True
        )
    except (OSError, subprocess.CalledProcessError):
        return False
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["tar", "-xC", folder], input=archive.stdout, check=True)
    return True


def install_level_before(folder: Path) -> list[str] | None:
    """Its `vicinal` command, in a virtual environment that shares our libraries. None if Git lacks it."""
    if not unpack_level_before(folder):
        return None
    venv.create(folder, symlinks=True)
    packages = Path(sysconfig.get_path("purelib", "venv", {"base": folder}))
    libraries = [path for path in sys.path if path.endswith("-packages")]
    (packages / "vicinal.pth").write_text("\n".join([str(folder / "src"), *libraries]))
    python = str(folder / "bin" / "python")
    subprocess.run([python, "-m", "compileall", "-q", folder / "src"], check=True)
    return [python, "-Pm", "vicinal"]
