"""Searches coordinators' data folders."""

import struct


def files_with(cluster, tokens):
    """Looks for three tokens in a row. Compression leaves most such runs as they are."""
    runs = [struct.pack("<3I", *tokens[index : index + 3]) for index in range(len(tokens) - 2)]
    found = []
    for path in (path for node in cluster.coordinators for path in node.data_dir.rglob("*")):
        try:
            stored = b"" if path.is_dir() else path.read_bytes()
        except FileNotFoundError:
            return [path]  # its contents have moved
        found += [path] if any(run in stored for run in runs) else []
    return found
