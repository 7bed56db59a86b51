#!/usr/bin/env python3
"""Measures one person, who asks now and then, alone and beside `moehub batch`."""

import argparse
import json
import subprocess
import time
from pathlib import Path

from lagging import status
from local_cluster import local_cluster


def ask_now_and_then(given: argparse.Namespace, folder: Path) -> str:
    options = "--users 1 --requests 1 --prompt-tokens 40 --max-tokens 80 --check 0 --quiet --json"
    answers = []
    for _ in range(given.questions):
        time.sleep(given.pause)
        report = json.loads(
            subprocess.check_output([given.moehub, "bench", "--dir", folder, *options.split()])
        )
        answers.append(
            f"\n  gap {report['gap_ms']['p50']:.1f} ms, pause {report['longest_pause_ms']:.0f} ms,"
            f" first token {report['first_token_ms']['p50']:.0f} ms"
        )
    return "".join(answers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("--up", default="", help="options for `moehub up`, such as --model DIR")
    parser.add_argument("--requests", type=int, default=200, help="in the batch")
    parser.add_argument("--tokens", type=int, default=300, help="in each of its answers")
    parser.add_argument("--questions", type=int, default=4)
    parser.add_argument("--pause", type=float, default=3, help="seconds before each question")
    given = parser.parse_args()
    with local_cluster(given.moehub, *given.up.split()) as folder:
        print("alone:", ask_now_and_then(given, folder), flush=True)
        with (folder / "batch.jsonl").open("w") as lines:
            for index in range(given.requests):
                question = {"role": "user", "content": f"Write a long story about the number {index}."}
                body = {"messages": [question], "max_tokens": given.tokens, "ignore_eos": True}
                line = {"custom_id": str(index), "method": "POST", "url": "/v1/chat/completions"}
                print(json.dumps(line | {"body": body}), file=lines)
        url = json.loads((folder / "nodes.json").read_text())["nodes"][0]["url"]
        argv = [given.moehub, "batch", folder / "batch.jsonl", "--out", folder / "out.jsonl", "--url", url]
        with subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as batch:
            try:
                print("beside the batch:", ask_now_and_then(given, folder))
                print(status(url)["counters"]["tokens"], "tokens were made in all.")
                if batch.poll() is not None:
                    raise SystemExit("The batch ended first.")
            finally:
                batch.kill()


if __name__ == "__main__":
    main()
