#!/usr/bin/env python3
"""Compares an imported model's next-token distributions with those of transformers.

It needs `pip install torch transformers accelerate`, and memory for the checkpoint in --dtype.
"""

import argparse
import pydoc_data.topics
import statistics
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from transformers import AutoModelForCausalLM, AutoTokenizer

# Only a checkout has it, so the packaged script needs --texts.
PROSE = Path(__file__).resolve().parents[1] / "journal/simulator.md"
QUESTIONS = [
    "Why do the seasons differ between the two hemispheres?",
    "Write a polite letter that asks a landlord to repair a leaking roof.",
    "Write a SQL query for each customer's three largest orders, and explain it.",
    "A train covers 180 km in 2.5 hours. How long does it need for 450 km? Show your steps.",
    "Erkläre kurz, wie ein Kühlschrank funktioniert.",
    "Tell a short story about a lighthouse keeper and a storm.",
]
Scores = NDArray[np.float64]


def default_texts() -> dict[str, str]:
    return {
        "prose, manual": pydoc_data.topics.topics["execmodel"] + pydoc_data.topics.topics["compound"],
        "prose, unseen": PROSE.read_text(),
        "code, Python": Path(statistics.__file__).read_text(),
        "code, unseen": Path(__file__).read_text(),
    }


def chat(model: Any, tokenizer: Any) -> list[int]:
    """One conversation, with answers that the float32 model sampled."""
    torch.manual_seed(1)
    openings = [[{"role": "user", "content": question}] for question in QUESTIONS]
    prompts = tokenizer.apply_chat_template(
        openings, add_generation_prompt=True, padding=True, return_tensors="pt"
    )
    answers = model.generate(**prompts, max_new_tokens=200, do_sample=True, temperature=0.8)
    turns = []
    for opening, answer in zip(openings, answers[:, prompts["input_ids"].shape[1] :], strict=True):
        turns += [
            *opening,
            {"role": "assistant", "content": tokenizer.decode(answer, skip_special_tokens=True)},
        ]
    return list(tokenizer.apply_chat_template(turns)["input_ids"])


def score(model: Any, ids: list[int], options: argparse.Namespace) -> Scores:
    """By position: the rise in surprise, the KL divergence, and 1 if the best tokens agree."""
    argv = [options.moehub, "logits", "--model", options.model]
    output = subprocess.run(argv, input=" ".join(map(str, ids)).encode(), stdout=subprocess.PIPE, check=True)
    logits = np.frombuffer(output.stdout, np.int32).reshape(len(ids), -1).astype(np.float32) / 1024
    ours = torch.from_numpy(logits)[:-1].log_softmax(-1)
    exact = model(torch.tensor([ids])).logits[0, :-1].float().log_softmax(-1)
    rise = (exact - ours)[torch.arange(len(ids) - 1), ids[1:]]
    divergence = (exact.exp() * (exact - ours)).sum(-1)
    return np.stack([rise, divergence, exact.argmax(-1) == ours.argmax(-1)], axis=1, dtype=np.float64)


def report(name: str, scores: Scores) -> None:
    rise, divergence, same = scores.mean(axis=0)
    print(f"{name:24}{len(scores):8}{np.exp(rise):18.4f}{divergence:10.4f}{same:16.1%}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkpoint", type=Path)
    parser.add_argument("model", type=Path, help="what `moehub import` made of it")
    parser.add_argument(
        "--texts",
        type=Path,
        nargs="+",
        required=not PROSE.exists(),
        help="instead of the usual prose, code and chat",
    )
    parser.add_argument("--tokens", type=int, default=2500, help="the most from each text")
    parser.add_argument("--moehub", default="moehub", help="the program")
    parser.add_argument("--dtype", choices=["float32", "bfloat16"], default="float32")
    options = parser.parse_args()
    torch.set_grad_enabled(False)
    model = AutoModelForCausalLM.from_pretrained(options.checkpoint, dtype=options.dtype)
    tokenizer = AutoTokenizer.from_pretrained(options.checkpoint, padding_side="left")
    texts = (
        {str(path): path.read_text("utf-8-sig") for path in options.texts}
        if options.texts
        else default_texts()
    )
    samples = {name: tokenizer(text)["input_ids"][: options.tokens] for name, text in texts.items()}
    if short := [name for name, ids in samples.items() if len(ids) < 2]:
        parser.error(f"{short[0]} has fewer than two tokens")
    if not options.texts:
        samples["chat"] = chat(model, tokenizer)

    print(f"{'':24}{'tokens':>8}{'perplexity ratio':>18}{'mean KL':>10}{'same top token':>16}")
    scored = []
    for name, ids in samples.items():
        scored.append(score(model, ids, options))
        report(name, scored[-1])
    if len(late := np.concatenate([scores[2000:] for scores in scored])):
        report("past position 2,000", late)
    report("all", np.concatenate(scored))


if __name__ == "__main__":
    main()
