"""The check against a small real cluster, with time limits that a busy machine can meet."""

import os
from pathlib import Path

from .rules import History, violations
from .trial import Trial

PROGRAM = Path(os.environ.get("MOEHUB", Path(__file__).parents[2] / "build/moehub")).resolve()


def test_the_promises_hold_under_faults(tmp_path):
    trial = Trial(
        "--layout spans --preset tiny --workers 4 --set spans=2 --rtt-ms 4",
        users=8,
        longest_prompt=400,
        longest_answer=100,
        slack_s=30,
        patience_s=120,
        faults=("no_layer", "no_majority", "lonely_disk", "bare_majority", "storm"),
    )
    record = trial.run(PROGRAM, tmp_path, seed=1)
    assert violations(History(record)) == {}
    assert record.answers
    assert all(period.streams for period in record.periods_of("recall"))
