#!/usr/bin/env python3
"""Fails if a folder of src/ includes a header from one that CMakeLists.txt lists after it."""

import re
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]


def violations() -> list[str]:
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


if __name__ == "__main__":
    sys.exit("\n".join(violations()) or 0)
