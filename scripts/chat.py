"""Downloads and imports a trained model, starts a cluster on this machine and chats with it: `make chat`."""

import argparse
import contextlib
import json
import subprocess
import sys
from pathlib import Path

from huggingface_hub import snapshot_download
from local_cluster import local_cluster
from resuming_client import answer

# Granite names no settings, and at the API's default temperature of 1 so small a model often talks nonsense.
SETTINGS = {"temperature": 0.6, "top_p": 0.9, "max_output_tokens": 1000}


def imported(moehub: Path, checkpoint: str) -> Path:
    """The model's folder, which is kept beside the program for the next time."""
    folder = moehub.parent / "models" / checkpoint
    if not (folder / "manifest.json").exists():
        files = snapshot_download(checkpoint, allow_patterns=["*.json", "*.safetensors", "*.jinja"])
        subprocess.run([moehub, "import", files, "--out", folder, "--name", checkpoint], check=True)
    return folder


def converse(urls: list[str]) -> None:
    # A terminal in another encoding sends bytes that are no character, and so can a backspace over one.
    sys.stdin.reconfigure(errors="replace")  # type: ignore[union-attr]
    turns = []
    while True:
        if not (question := input("\n> ").strip()):
            continue
        if "\ufffd" in question:
            print(f"That line is not {sys.stdin.encoding} text, so it was not sent.")
            continue
        turns.append({"role": "user", "content": question})
        reply = ""
        for piece in answer(urls, "none", input=turns, **SETTINGS):
            print(piece, end="", flush=True)
            reply += piece
        print()
        turns.append({"role": "assistant", "content": reply})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("checkpoint", help="its name on Hugging Face")
    options = parser.parse_args()
    model = imported(options.moehub, options.checkpoint)
    with local_cluster(options.moehub, "--model", str(model), "--workers", "4", rtt_ms="0") as folder:
        nodes = json.loads((folder / "nodes.json").read_text())["nodes"]
        print("Kill any node from another terminal, and the sentence goes on. Ctrl-D ends the chat.")
        for node in nodes:
            print(f"  {node['role']} {node['name']}: kill -9 {node['pid']}")
        converse([node["url"] for node in nodes if node["role"] == "coordinator"])


if __name__ == "__main__":
    with contextlib.suppress(EOFError, KeyboardInterrupt):
        main()
