#!/usr/bin/env python3
"""Checks two rules of src/ that neither the compiler nor the linker would."""

import re
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]


def upward_includes() -> list[str]:
    """A folder may include only from those that CMakeLists.txt lists before it."""
    build_file = (REPOSITORY / "CMakeLists.txt").read_text()
    order = [*re.findall(r"^moehub_folder\((\w+)", build_file, re.MULTILINE), "cli"]
    found = []
    for folder in sorted((REPOSITORY / "src").iterdir()):
        if folder.name not in order:
            found.append(f"src/{folder.name} is not in CMakeLists.txt")
            continue
        allowed = order[: order.index(folder.name) + 1]
        for path in [*folder.rglob("*.h"), *folder.rglob("*.cc")]:
            for header in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE):
                if header.split("/")[0] not in allowed:
                    found.append(f"{path.relative_to(REPOSITORY)} may not include {header}")
    return found


def clashing_types() -> list[str]:
    """No two files may define one name: the linker can silently keep one destructor for both."""
    first_homes: dict[tuple[str, str], Path] = {}
    found = []
    for path in sorted([*(REPOSITORY / "src").rglob("*.h"), *(REPOSITORY / "src").rglob("*.cc")]):
        namespace = ""
        for line in path.read_text().splitlines():
            if re.match(r"namespace [\w:]+ \{", line):
                namespace = line.split()[1]
            elif match := re.match(r"(?:class|struct|enum class) (\w+) .*[{:]", line):
                home = first_homes.setdefault((namespace, match[1]), path)
                if home != path:
                    found.append(f"{match[1]} is defined in both {home} and {path}")
    return found


if __name__ == "__main__":
    sys.exit("\n".join(upward_includes() + clashing_types()) or 0)
