"""The Grafana dashboard's queries, against a real Prometheus that scrapes a cluster under load."""

import json
import math
import re
import urllib.parse
import urllib.request

from harness import PATIENCE, REPOSITORY, completion, free_port, wait_until

DASHBOARD = json.loads((REPOSITORY / "deploy/grafana.json").read_text())


def start_prometheus(cluster):
    """Returns a function from a query to its values."""
    targets = [urllib.parse.urlsplit(node.url or node.metrics_url).netloc for node in cluster.nodes]
    job = {"job_name": "moehub", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
    job["authorization"] = {"credentials": cluster.api_key}
    config = cluster.folder / "prometheus.yml"
    config.write_text(json.dumps({"scrape_configs": [job]}))
    address = f"127.0.0.1:{free_port()}"
    storage = f"--storage.tsdb.path={cluster.folder / 'prometheus'}"
    cluster.spawn(
        ["prometheus", f"--config.file={config}", storage, f"--web.listen-address={address}"], "prometheus"
    )

    def get(path):
        with urllib.request.urlopen(f"http://{address}{path}", timeout=PATIENCE) as response:
            return response.read()

    def is_ready():
        try:
            return get("/-/ready")
        except OSError:
            return False

    def values_of(query, **parameters):
        query = query.replace("$__rate_interval", "10m").replace("$group", ".*")
        answer = json.loads(get("/api/v1/query?" + urllib.parse.urlencode({"query": query} | parameters)))
        assert not answer.get("warnings"), query
        return [float(series["value"][1]) for series in answer["data"]["result"]]

    wait_until(is_ready, "Prometheus")
    return values_of


def queries_of(title=None):
    panels = [panel for panel in DASHBOARD["panels"] if title in (None, panel["title"])]
    return [target["expr"] for panel in panels for target in panel["targets"]]


def test_every_query_of_the_dashboard_gives_numbers_and_they_are_right(start_cluster):
    cluster = start_cluster("--keys", rtt_ms=1)
    values_of = start_prometheus(cluster)
    wait_until(lambda: values_of("up") == [1] * len(cluster.nodes), "a first scrape of every node")
    node = cluster.coordinators[0]
    cached = []

    def send_the_same_prompt_again():
        body = completion(1, prompt_tokens=300, stream_options={"include_usage": True})
        usage = node.stream(body).read().chunks[-1]["usage"]
        cached.append(usage["prompt_tokens_details"]["cached_tokens"])
        return cached[-1]

    wait_until(send_the_same_prompt_again, "a cache hit")
    for query in queries_of():

        def gives_numbers(query=query):
            values = values_of(query)
            return values and all(map(math.isfinite, values))

        wait_until(lambda: gives_numbers() or send_the_same_prompt_again() < 0, query)

    def total(name):
        return sum(values_of(name))

    # A scrape may come in the middle of the last request, or time out.
    for name, expected in {
        "vllm:request_queue_time_seconds_count": len(cached),
        "vllm:prefix_cache_queries_total": 300 * len(cached),
        "vllm:prefix_cache_hits_total": sum(cached),
    }.items():
        wait_until(lambda name=name, expected=expected: total(name) == expected, f"{name} to be {expected}")
    (zones,) = queries_of("The workers' time")
    wait_until(lambda: len(values_of(zones)) > 5, "the zones")

    (variable,) = (it["query"] for it in DASHBOARD["templating"]["list"] if it["type"] == "query")
    metric, label = re.fullmatch(r"label_values\((\w+), (\w+)\)", variable).groups()
    wait_until(lambda: len(values_of(f'count by ({label}) ({metric}{{{label}="0"}})')) == 1, variable)


def test_the_parts_of_a_tokens_time_in_the_metrics_add_up_to_its_steps(start_cluster):
    node = start_cluster(rtt_ms=1).coordinators[0]
    assert node.stream(completion(1, max_tokens=200)).read().done
    wait_until(lambda: node.status()["counters"]["timed_steps"], "the hubs' reports")
    metrics = node.get("/metrics").text()

    def seconds(name):
        found = re.findall(rf"^moehub_group_{name}_seconds_total{{.*}} (\S+)$", metrics, re.MULTILINE)
        assert found, name
        return sum(map(float, found))

    assert seconds("span_compute") > 0 and seconds("sample") >= 0
    assert math.isclose(seconds("wire") + seconds("span_queue") + seconds("span_compute"), seconds("step"))
