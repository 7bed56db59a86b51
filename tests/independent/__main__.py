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

from .catalogue import TRIALS
from .pauses import longest_pauses, steady_pauses
from .record import Record
from .rules import History, violations
from .shapes import with_random_shape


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
    for route, through_gateway in (("gateway", True), ("direct", False)):
        calls = [e for e in record.exchanges if e.plain and (e.node == "gateway") == through_gateway]
        fates = Counter("answered" if e.returned is not None else f"{e.outcome} {e.status}" for e in calls)
        lines += [f"  SDK, {route} {dict(fates)}"] * bool(calls)
    lines.append(
        f"  {len(history.erasures)} streams erased, {len(record.periods_of('damaged'))} files damaged"
    )
    if tenants := Counter(e.user.split("-")[0] for e in record.exchanges if e.user):
        lines.append(f"  tenants {dict(tenants)}, {len(record.periods_of('revoked', 'demoted'))} dismissed")
    prompts = [
        max(stated) for rs in history.streams.values() if (stated := [p for r in rs for p in r.prompts])
    ]
    lines.append(f"  {sum(c for _, c in prompts)} of {sum(n for n, _ in prompts)} prompt tokens were cached")
    if pauses := longest_pauses(history):
        lines.append(f"  longest pauses through the gateway, in seconds {pauses}")
    if pauses := steady_pauses(history):
        lines.append(f"  longest pauses of steady streams {pauses}")
    if record.commands:
        lines.append(f"  commands {dict(Counter(f'{c.name} {c.status}' for c in record.commands))}")
    if record.mechanisms:
        lines.append(f"  mechanisms {record.mechanisms}")
    lines.append(f"  the check stalled for {sum(p.end - p.start for p in record.periods_of('blind')):.1f} s")
    for rule, sentences in found.items():
        lines += [f"  {rule}: {len(sentences)} violations", *(f"    {s[:600]}" for s in sentences[:4])]
    print("\n".join(lines), flush=True)
    return not found


def run(name: str, arguments: argparse.Namespace) -> bool:
    folder = Path(tempfile.mkdtemp(prefix=f"moehub-independent-{name}-"))
    seed = arguments.seed * len(TRIALS) + list(TRIALS).index(name)
    earlier = arguments.upgrade_from if name == "cold" else None
    program = arguments.moehub.resolve()
    trial = replace(TRIALS[name], earlier=earlier, referee=arguments.upgrade_from, successor=program)
    if name.startswith("upgrade"):
        program = arguments.upgrade_from or program
    if name == "any-shape":
        trial = with_random_shape(trial, random.Random(seed))
    if arguments.faults:
        trial = replace(trial, faults=tuple(arguments.faults))
    record = trial.run(program, folder, seed, arguments.seconds)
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
        help="an earlier release, whose reference gives every answer. `cold` and `upgrade` begin with it",
    )
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--seconds", type=float, default=90, help="for how long faults strike")
    parser.add_argument("--trials", nargs="+", choices=TRIALS, default=list(TRIALS))
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=sorted({f for t in TRIALS.values() for f in t.faults}),
        help="only these",
    )
    parser.add_argument("--judge", type=Path, metavar="RECORD", help="only apply the rules to a kept record")
    arguments = parser.parse_args()
    if arguments.judge:
        return 0 if judge(str(arguments.judge), Record.load(arguments.judge)) else 1
    print(f"seed {arguments.seed}", flush=True)
    with ProcessPoolExecutor(len(arguments.trials)) as pool:
        return 0 if all(list(pool.map(run, arguments.trials, [arguments] * len(arguments.trials)))) else 1


if __name__ == "__main__":
    sys.exit(main())
