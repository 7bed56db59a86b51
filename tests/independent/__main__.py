"""The long run: several clusters side by side. Exits with 1 on any violation, and then keeps the evidence."""

import argparse
import random
import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

from .faults import AIMED_FAULTS, FAULTS
from .record import Record
from .rules import History, violations
from .trial import Trial

# Every stream is checked, and the reference is slow, so the 48-layer model gets a lighter load.
LIGHT = {"users": 6, "longest_prompt": 384, "longest_answer": 150}
SMALL = "--layout spans --preset tiny --workers 4 --set spans=2 --rtt-ms 4"
AIMED = {"opening": AIMED_FAULTS, "faults": FAULTS + AIMED_FAULTS}
ONE_BUSY = "--layout spans --preset tiny --set one_busy_copy=1 --rtt-ms 4"
TRIALS = {
    "spans": Trial("--layout spans --preset tiny --workers 12 --set spans=4 --rtt-ms 2", users=32),
    "per-layer": Trial("--layout per-layer --preset tiny --workers 6 --rtt-ms 0.5"),
    "mixed": Trial("--layout mixed --preset tiny --workers 6 --rtt-ms 0.5"),
    "five": Trial(f"{SMALL} --coordinators 5"),
    "deadlines": Trial("--layout spans --preset tiny --workers 4 --set spans=2 --rtt-ms 8", deadline_s=3),
    "groups": Trial("--layout spans --preset tiny --groups 2 --workers 8 --set spans=2 --rtt-ms 4"),
    "fernhollow-spans": Trial("--layout spans --rtt-ms 4", **LIGHT),
    "fernhollow-per-layer": Trial("--layout per-layer --rtt-ms 0.3", **LIGHT),
    # Only a model of this size makes a worker's threads share a batch.
    "medium": Trial(
        "--layout spans --preset medium --workers 4 --set spans=2 --set workers.threads=3"
        " --set planned_streams=40",
        users=3,
        longest_prompt=256,
        longest_answer=60,
        slack_s=10,
        patience_s=60,
    ),
    # Room for about twenty caches, so that streams queue for it and all memory is used again and again.
    "tight": Trial(f"{SMALL} --worker-memory 2MiB --set planned_streams=1"),
    "rolling": Trial(SMALL, opening=("calm", "rolling_restart")),
    "cold": Trial(SMALL, opening=("calm", "cold_restart")),
    # With 19 cores or more, `up` chooses one_busy_copy and gives each span its cores.
    "busy-medium": Trial(
        "--preset medium", users=4, longest_prompt=256, longest_answer=60, slack_s=10, patience_s=60, **AIMED
    ),
    "busy-small": Trial(f"{ONE_BUSY} --workers 12 --set spans=4 --set workers.threads=2", **AIMED),
    "busy-tight": Trial(
        f"{ONE_BUSY} --workers 4 --set spans=2 --set workers.threads=2"
        " --worker-memory 2MiB --set planned_streams=1",
        **AIMED,
    ),
}
UPGRADES = ("rolling", "cold")


def judge(name: str, record: Record) -> bool:
    history = History(record)
    found = violations(history)
    endings = Counter(
        next((r.ending for r in rs if r.ending), None) for rs in history.acknowledged().values()
    )
    lines = [
        f"{name}: {'FAILED' if found else 'passed'}, {len(record.exchanges)} exchanges, "
        f"{sum(len(r.tokens) for r in history.readings)} tokens, {endings.total()} streams, "
        f"{len(record.answers)} answers of the reference",
        f"  faults  {dict(Counter(period.note for period in record.periods_of('fault')))}",
        f"  endings {dict(endings)}",
        f"  errors  {dict(Counter(r.error['code'] for r in history.readings if r.error))}",
    ]
    if aimed := Counter(f"{period.note} {period.node}" for period in record.periods_of("aimed")):
        lines.append(f"  victims {dict(sorted(aimed.items()))}")
    for rule, sentences in found.items():
        lines += [f"  {rule}: {len(sentences)} violations", *(f"    {s[:600]}" for s in sentences[:4])]
    print("\n".join(lines), flush=True)
    return not found


def run(name: str, arguments: argparse.Namespace) -> bool:
    folder = Path(tempfile.mkdtemp(prefix=f"moehub-independent-{name}-"))
    seed = arguments.seed * len(TRIALS) + list(TRIALS).index(name)
    trial = replace(TRIALS[name], earlier=arguments.upgrade_from if name in UPGRADES else None)
    record = trial.run(arguments.moehub.resolve(), folder, seed, arguments.seconds)
    if judge(name, record):
        shutil.rmtree(folder)
        return True
    record.save(folder / "record.json.gz")
    print(f"{name}: the record and the nodes' logs are in {folder}", flush=True)
    return False


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.independent", description=__doc__)
    parser.add_argument("--moehub", type=Path, default=Path("build/moehub"))
    parser.add_argument(
        "--upgrade-from",
        type=lambda path: Path(path).resolve(),
        metavar="MOEHUB",
        help=f"an earlier release, with which the trials {' and '.join(UPGRADES)} begin",
    )
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--seconds", type=float, default=90, help="for how long faults strike")
    parser.add_argument("--trials", nargs="+", choices=TRIALS, default=list(TRIALS))
    parser.add_argument("--judge", type=Path, metavar="RECORD", help="only apply the rules to a kept record")
    arguments = parser.parse_args()
    if arguments.judge:
        return 0 if judge(str(arguments.judge), Record.load(arguments.judge)) else 1
    print(f"seed {arguments.seed}", flush=True)
    with ProcessPoolExecutor(len(arguments.trials)) as pool:
        return 0 if all(list(pool.map(run, arguments.trials, [arguments] * len(arguments.trials)))) else 1


if __name__ == "__main__":
    sys.exit(main())
