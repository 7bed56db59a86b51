"""What a bad disk does to a file."""

import contextlib
import os
import random
from pathlib import Path

HARMS = ("flip", "truncate", "scramble", "delete", "mix up")


def _size(path: Path) -> int:
    with contextlib.suppress(FileNotFoundError):  # its node may be running
        return path.stat().st_size
    return 0


def files_in(folder: Path) -> list[Path]:
    paths = (Path(parent, name) for parent, _, names in os.walk(folder) for name in names)
    return sorted(filter(_size, paths))


def damage(path: Path, harm: str, others: list[Path], rng: random.Random) -> None:
    """To "mix up" gives it the contents of one of `others`, most often one of its kind or size."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        contents = file.read()
        at = rng.randrange(max(1, len(contents)))
        if harm == "flip":
            file.seek(at)
            file.write(bytes(byte ^ 1 << rng.randrange(8) for byte in contents[at : at + 1]))
        elif harm == "truncate":
            file.truncate(at)
        elif harm == "scramble":
            file.seek(at)
            file.write(rng.randbytes(len(contents) - at))
        elif harm == "delete":
            path.unlink()
        else:
            others = [other for other in others if other != path]
            kin = [other for other in others if other.suffix == path.suffix]
            twins = [other for other in others if _size(other) == len(contents)]
            file.seek(0)
            file.write(rng.choice(twins or rng.choice([kin, kin, others]) or others or [path]).read_bytes())
            if rng.random() < 0.5:
                file.truncate()
