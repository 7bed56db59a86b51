"""Builds a program that differs from this one as the next release may, in versions, messages and store."""

import re
import shutil
import tempfile
from pathlib import Path

from harness import REPOSITORY
from last_release import build_program

FOLDER = REPOSITORY / "build/next-release"
STORED_MARK = "stored-by-the-next-release"


def raised(found):
    return f"{found[1]}{int(found[2]) + 1}"


def appending(struct, field):
    return rf"(\nstruct {struct} {{.*?)\n}};", rf"\1\n  {field};\n}};"


CHANGES = [
    ("CMakeLists.txt", r"(project\(moehub VERSION \d+\.)(\d+)", raised),
    ("src/protocol/actor.h", r"(kProtocolVersion = )(\d+)", raised),
    ("src/streams/store/formats.h", r"(kNewestFormat = )(\d+)", raised),
    ("src/base/request.h", *appending("Request", f'std::string added = "{STORED_MARK}"')),
    ("src/base/request.h", *appending("Generation", "uint32_t added = 0")),
    ("src/net/identity.h", *appending("Identity", "uint32_t added = 1")),
    ("src/protocol/members.h", *appending("ClockReading", "uint32_t added = 1")),
    ("src/protocol/steps.h", *appending("StepBatch", "std::vector<uint32_t> added{1, 2}")),
    ("src/protocol/records.h", *appending("TokenRuns", "std::vector<uint32_t> added{1, 2}")),
]


def changed_sources():
    sources = {}
    for name, pattern, replacement in CHANGES:
        source = sources.get(name) or (REPOSITORY / name).read_text()
        sources[name], count = re.subn(pattern, replacement, source, flags=re.S)
        assert count == 1, f"{name} has {count} places that match {pattern}"
    return sources


def program():
    if not FOLDER.exists():
        with tempfile.TemporaryDirectory() as sources:
            left_out = shutil.ignore_patterns(".*", "build", "build-*", "dist")
            shutil.copytree(REPOSITORY, sources, ignore=left_out, dirs_exist_ok=True)
            for name, source in changed_sources().items():
                Path(sources, name).write_text(source)
            build_program(Path(sources), FOLDER)
    return FOLDER / "moehub"


if __name__ == "__main__":
    shutil.rmtree(FOLDER, ignore_errors=True)
    print(program())
