"""Planting every bug takes many builds, so this only checks that each still has its place in the source."""

import pytest
from plant import BUGS, REPOSITORY, planted


@pytest.mark.parametrize("name", BUGS)
def test_the_bug_can_be_planted(name):
    sound = (REPOSITORY / BUGS[name]["file"]).read_text()
    assert planted(sound, BUGS[name]) != sound
