"""A stream that repeats itself is guessed ahead, and its answer stays the reference's."""

import pytest
from harness import completion, wait_until

# Its answer wanders among three tokens, so that some guesses are right and some wrong.
FEW_TOKENS = {"logit_bias": {"300": 100, "301": 98, "302": 97}, "max_tokens": 400}


@pytest.mark.parametrize("layout, spans", [("spans", 1), ("spans", 2), ("mixed", 1), ("per-layer", 1)])
def test_guesses_change_no_answer(start_cluster, layout, spans):
    cluster = start_cluster(
        workers=4,
        set=[f"layout={layout}", f"spans={spans}", "kept_tokens_per_s=0", "workers.max_expert_share=1/1"],
    )
    cluster.wait_calm()
    for seed, more in enumerate([{}, {"logprobs": 2}, {"repetition_penalty": 1.01}]):
        body = completion(seed, **FEW_TOKENS, **more)
        assert cluster.coordinators[seed].stream(body).read().tokens == cluster.expected(body)

    def has_guessed_rightly_and_wrongly():
        counters = cluster.coordinators[0].status()["counters"]
        return 0 < counters["accepted_tokens"] < counters["guessed_tokens"]

    wait_until(has_guessed_rightly_and_wrongly, "the hubs' reports")
