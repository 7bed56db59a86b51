"""The faults of `moehub chaos` that take a whole site, rack or group."""

import pytest
from harness import PATIENCE, moehub


@pytest.mark.parametrize(
    ("fault", "shape"),
    [("lose-site", "--sites=3"), ("lose-site", "--racks=3"), ("switch-group", "--groups=2")],
)
def test_no_client_of_the_gateway_notices(tmp_path, fault, shape):
    size = ["--faults", 2, "--users", 30, "--distinct", 100]
    done = moehub("chaos", "--dir", tmp_path, "--only", fault, shape, *size, timeout=5 * PATIENCE)
    assert done.stdout.count(f" {fault} ") == 2 and "0 failed streams, 0 violations" in done.stdout
