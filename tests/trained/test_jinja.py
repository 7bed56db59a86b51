"""Our interpreter against Jinja: it writes the same text, or says what it lacks."""

import json
import random
import subprocess
from functools import cache
from pathlib import Path

import pytest
from harness import MOEHUB
from jinja_peer import ENVIRONMENT, NOW_S, real_templates
from random_templates import VARIABLES, random_chat, random_program

FOR_PARTS = {name + use for name in ("idefics3", "llava_next", "smolvlm") for use in ("", "_training")}
compiled = cache(ENVIRONMENT.from_string)


def ours(jobs):
    lines = "".join(json.dumps({"source": s, "variables": v, "now_s": NOW_S}) + "\n" for s, v in jobs)
    output = subprocess.check_output(Path(MOEHUB).with_name("render_templates"), input=lines, text=True)
    return [json.loads(line) for line in output.splitlines()]


def jinjas(source, variables):
    try:
        return compiled(source).render(variables)
    except Exception:
        return None


@pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::SyntaxWarning")
def test_random_programs():
    dice = random.Random(1)
    jobs = [(random_program(dice), VARIABLES) for _ in range(2000)]
    rendered = 0
    for job, outcome in zip(jobs, ours(jobs), strict=True):
        if "is not supported" not in outcome.get("error", ""):
            assert outcome.get("text") == jinjas(*job), (job[0], outcome)
            rendered += "text" in outcome
    assert rendered > 0.8 * len(jobs)


def test_a_template_that_takes_content_for_a_list_of_parts_is_refused():
    for outcome in ours((real_templates()[name], {}) for name in sorted(FOR_PARTS)):
        assert "a loop over a string" in outcome["error"]


@pytest.mark.parametrize("name", sorted(real_templates().keys() - FOR_PARTS))
def test_a_real_template_with_tools_calls_and_results(name):
    dice = random.Random(name)
    source = real_templates()[name]
    switches = [{}, {"enable_thinking": False}, {"reasoning_effort": "low"}, {"add_generation_prompt": False}]
    jobs = [(source, random_chat(dice) | dice.choice(switches)) for _ in range(40)]
    for job, outcome in zip(jobs, ours(jobs), strict=True):
        assert outcome.get("text") == jinjas(*job), (job[1], outcome)
