"""A conversation goes on without the group in which it began."""

from harness import wait_until

from availability.test_missed_pushes import Files, respond_in, states_of_others


def test_a_follow_up_needs_no_group_that_it_does_not_read(start_cluster):
    files = Files(start_cluster(groups=3, workers=6, coordinators=1, set="key_groups=1"))
    (home,), (other, lost) = files.first_group, files.others
    parent = respond_in(0, home, previous_response_id=respond_in(2, lost))
    item = other.get(f"/v1/responses/{respond_in(1, other)}").json()["output"][0]["id"]
    lost.kill()
    wait_until(lambda: "silent" in states_of_others(home), "its news to grow old")
    items = [{"type": "item_reference", "id": item}, {"role": "user", "content": "go"}]
    body = {"previous_response_id": parent, "input": items, "max_output_tokens": 2}
    assert home.post("/v1/responses", body, headers={"Idempotency-Key": "k"}).status == 200
