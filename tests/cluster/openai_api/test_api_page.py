"""The built-in page, and other sites' pages, in headless Chromium."""

import functools
import http.server
import re
import shutil
import threading

import pytest
from harness import PATIENCE, completion, wait_until
from playwright.sync_api import expect, sync_playwright

POST_WITHOUT_PREFLIGHT = """url =>
    fetch(url, {method: "POST", mode: "no-cors", body: new Blob(['{"prompt": "a"}'])}).catch(() => {})"""


@pytest.fixture
def page():
    expect.set_options(timeout=1000 * PATIENCE)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        yield browser.new_page()
        browser.close()


def test_the_page_signs_in_follows_the_cluster_and_answers(start_cluster, page):
    cluster = start_cluster("--keys", rtt_ms=2)
    node = cluster.coordinators[0]
    fetched, errors = [], []
    page.on("request", lambda request: fetched.append(request.url))
    page.on("pageerror", lambda error: errors.append(error))
    page.goto(node.url)
    page.get_by_label("API key").fill(cluster.api_key)
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#health")).to_have_text("serving")
    expect(page.locator("#nodes tr")).to_have_count(len(cluster.nodes))
    assert page.locator("#nodes .held").count() >= 2 * node.status()["layout"]["layers"]

    page.get_by_role("button", name="Send").click()
    expect(page.locator("#outcome")).to_contain_text("finished")
    assert page.locator("#answer").text_content()

    busy = node.stream(completion(1, max_tokens=30000))
    expect(page.locator("#gap")).to_contain_text("ms")
    expect(page.locator("#rate")).not_to_have_text("0")
    busy.close()

    worker = cluster.workers[0]
    worker.kill()
    expect(page.locator("#nodes tr", has_text=worker.name)).to_contain_text("down")
    node.kill()
    expect(page.locator("#health")).to_contain_text("no answer")
    assert not errors
    assert all(url.startswith(node.url) for url in fetched)


def test_the_page_of_an_overloaded_cluster_shows_what_is_slow(start_cluster, page):
    cluster = start_cluster(rtt_ms=2, set=["max_running_streams=6", "max_queued_streams=6"])
    errors = []
    page.on("pageerror", lambda error: errors.append(error))
    page.goto(cluster.coordinators[0].url)
    expect(page.locator("#token-time")).to_contain_text("No token")
    expect(page.locator("#first")).to_have_text("–")
    node, sent = cluster.coordinators[0], []

    def shows(selector, pattern):
        sent.extend(node.send_only(completion(1, prompt_tokens=300, max_tokens=100)) for _ in range(20))
        while len(sent) > 100:
            sent.pop(0).close()
        return re.search(pattern, page.locator(selector).text_content())

    for selector, pattern in {
        "#queue": r"^[1-9]",
        "#queue-note": r"p99 wait \d.* [1-9][\d,]* refused",
        "#first": r"^\d.*s$",
        "#hits": r"^[1-9]\d*%$",
        "#cache": r"^\d+%$",
        "#token-time": r"computing \d.*on the wire \d",
        "#zones": r"between rounds \d+%",
    }.items():
        wait_until(functools.partial(shows, selector, pattern), selector, interval=0.3)
    assert not errors


def test_the_page_gives_up_on_a_frozen_node_and_resumes_its_answer(start_cluster, page):
    node = start_cluster(rtt_ms=20).coordinators[0]
    page.goto(node.url)
    page.evaluate("Object.assign(ANSWER_SETTINGS, {ignore_eos: true, max_tokens: 300})")
    with page.expect_response("**/v1/chat/completions") as begun:
        page.get_by_role("button", name="Send").click()
    expect(page.locator("#outcome")).to_contain_text("tokens")
    with page.expect_request("**/v1/streams/*", timeout=1000 * PATIENCE):
        node.freeze()
    expect(page.locator("#health")).to_contain_text("no answer")
    node.restart()
    expect(page.locator("#outcome")).to_contain_text("finished")
    chunks = node.resume(begun.value.headers["x-stream-id"]).read().chunks
    whole = "".join(chunk["choices"][0]["delta"].get("content") or "" for chunk in chunks)
    assert page.locator("#answer").text_content() == whole


def test_an_answer_is_shown_as_text(shared_cluster, page):
    markup = "<img src=x>"
    event = f'data: {{"token_index": 0, "choices": [{{"delta": {{"content": "{markup}"}}}}]}}\n\n'
    page.route("**/v1/chat/completions", lambda route: route.fulfill(body=event))
    page.goto(shared_cluster.coordinators[0].url)
    page.get_by_role("button", name="Send").click()
    expect(page.locator("#answer")).to_have_text(markup)


def test_a_page_of_another_origin_cannot_use_a_keyless_cluster(shared_cluster, page, tmp_path):
    node = shared_cluster.coordinators[0]
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as site:
        threading.Thread(target=site.serve_forever, daemon=True).start()
        page.goto(f"http://127.0.0.1:{site.server_port}")
        for path in ("/v1/completions", "/admin/nodes/w0/drain"):
            page.evaluate(POST_WITHOUT_PREFLIGHT, node.url + path)
        site.shutdown()
    assert 'code="forbidden_origin"} 2' in node.get("/metrics").text()
