"""The check against a small real cluster, with time limits that a busy machine can meet."""

import os
from dataclasses import replace
from pathlib import Path

import pytest

from .catalogue import IN_STEP, ONE_STAGE
from .rules import History, violations
from .tenants import MAX_STREAMS
from .trial import Trial

PROGRAM = Path(os.environ.get("MOEHUB", Path(__file__).parents[2] / "build/moehub")).resolve()
SHORT = Trial(
    "--layout spans --preset tiny --workers 4 --set spans=2 --rtt-ms 4",
    users=8,
    longest_prompt=400,
    longest_answer=100,
    slack_s=30,
    patience_s=120,
)


def assert_no_violation(record, folder):
    found = violations(History(record))
    if found:
        record.save(folder / "record.json.gz")
    assert not found, "\n".join(f"{rule}: {line}" for rule, lines in found.items() for line in lines)


def was_held_back(e, readings) -> bool:
    """It was refused, or came while other streams had every slot and began only when one had left."""
    running = [r.exchange for r in readings if r.tokens and r.tokens[0].time < e.sent < r.tokens[-1].time]
    if e.status == 200 and len(running) >= MAX_STREAMS:
        return e.answered > min(other.closed for other in running)
    return e.status == 429


@pytest.mark.parametrize("reboots", [False, True])
def test_the_promises_hold_under_faults(tmp_path, reboots):
    faults = ("no_layer", "no_majority", "lonely_disk", "bare_majority", "storm")
    record = replace(SHORT, faults=faults, reboots=reboots).run(PROGRAM, tmp_path, seed=1)
    assert_no_violation(record, tmp_path)
    assert record.answers
    assert all(period.streams for period in record.periods_of("recall"))


def test_a_restart_needs_no_absent_peer(tmp_path):
    record = replace(SHORT, faults=3 * ("restart_without_a_peer",)).run(PROGRAM, tmp_path, seed=1)
    assert_no_violation(record, tmp_path)
    assert len(record.periods_of("recovered")) == 3


def test_the_sdk_loses_nothing_behind_a_gateway_or_to_an_upgrade(tmp_path):
    faults = ("one_coordinator", "cut_coordinator", "upgrade_coordinators", "damaged_store")
    record = replace(SHORT, users=2, sdk_users=6, faults=faults).run(PROGRAM, tmp_path, seed=1)
    assert_no_violation(record, tmp_path)
    assert {e.node == "gateway" for e in record.exchanges if e.returned} == {True, False}


def test_usage_keys_and_erasures_hold_for_tenants_of_two_groups(tmp_path):
    options = "--layout spans --preset tiny --groups 2 --workers 8 --set spans=2 --rtt-ms 4 --gateway"
    faults = (
        "one_coordinator",
        "no_majority",
        "lost_disk",
        "everything",
        "storm",
        "no_layer",
        "lost_workers",
    )
    trial = replace(SHORT, options=options, users=2, tenants=True, faults=faults, opening=("calm",))
    record = trial.run(PROGRAM, tmp_path, seed=1)
    assert_no_violation(record, tmp_path)
    history = History(record)
    assert record.periods_of("revoked")
    assert any(cached for r in history.readings if r.exchange.user for _, cached in r.prompts)
    for user, status in (("leaver-0", 401), ("family", 404)):
        assert status in {r.exchange.status for r in history.by_user[user]}
    assert any(was_held_back(r.exchange, history.by_user["narrow"]) for r in history.by_user["narrow"])


def test_a_chat_has_the_date_of_its_created(tmp_path):
    trial = replace(SHORT, options="--workers 4 --rtt-ms 4", dated=True, faults=("bare_majority", "storm"))
    record = trial.run(PROGRAM, tmp_path, seed=1)
    assert_no_violation(record, tmp_path)
    assert record.answers


def test_shared_rows_stay_right_and_private_and_leave_with_their_streams(tmp_path):
    faults = ("erased_rows", "damaged_checkpoints", "hung_disks", "succession")
    record = replace(SHORT, users=1, talkers=3, waiters=2, faults=faults).run(PROGRAM, tmp_path, seed=1)
    assert_no_violation(record, tmp_path)
    assert record.periods_of("rows-kept")
    assert any(cached for r in History(record).readings if r.exchange.user for _, cached in r.prompts)


def test_guesses_in_step_hold_while_an_admin_lists_cancels_and_traces(tmp_path):
    trial = replace(
        SHORT,
        options=f"{ONE_STAGE} --rtt-ms 2",
        shape=IN_STEP["shape"],
        users=4,
        longest_answer=40,
        repeats=True,
        regulars=("watched", "tracing"),
        faults=("one_worker", "succession", "storm"),
    )
    record = trial.run(PROGRAM, tmp_path, seed=1)
    assert_no_violation(record, tmp_path)
    assert {command.name for command in record.commands} == {"streams", "cancel", "trace"}
