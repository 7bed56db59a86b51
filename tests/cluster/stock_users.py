"""Load through a gateway, from clients that give up at the first error."""

import dataclasses
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import openai
from harness import PATIENCE, completion, wait_until


@dataclasses.dataclass
class Answer:
    body: dict
    headers: dict
    id: str = ""
    tokens: list = dataclasses.field(default_factory=list)
    # When it was asked for, and then of each token.
    times: list = dataclasses.field(default_factory=lambda: [time.monotonic()])


class Users:
    """OpenAI's client, with no retries. Every other request has an Idempotency-Key."""

    def __init__(self, cluster, count=6, max_tokens=60, key=None):
        url, key = f"{cluster.gateway.url}/v1", key or cluster.api_key
        self._client = openai.OpenAI(base_url=url, api_key=key, max_retries=0, timeout=PATIENCE)
        self._model = cluster.model_id
        self._max_tokens = max_tokens
        self._seeds = itertools.count(100)
        self._stopping = threading.Event()
        self.answers = []
        self._pool = ThreadPoolExecutor(count)
        self._users = [self._pool.submit(self._keep_asking) for _ in range(count)]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._stopping.set()
        self._pool.shutdown()
        for user in self._users:
            user.result()

    def _keep_asking(self):
        while not self._stopping.is_set():
            seed = next(self._seeds)
            headers = {"Idempotency-Key": str(seed)} if seed % 2 else {}
            self.answers.append(self.ask(completion(seed, max_tokens=self._max_tokens), headers))

    def ask(self, body, headers):
        answer = Answer(body, headers)
        create = self._client.completions.create
        for chunk in create(
            model=self._model, prompt="", stream=True, extra_body=body, extra_headers=headers
        ):
            answer.id = chunk.id
            answer.tokens += chunk.choices[0].token_ids
            answer.times.append(time.monotonic())
        return answer

    def next_answers(self, count=12):
        """Waits for so many that are asked for from now on."""
        now = time.monotonic()

        def enough():
            for user in self._users:
                assert not user.done(), user.result()
            answers = [answer for answer in self.answers if answer.times[0] > now]
            return len(answers) >= count and answers

        return wait_until(enough, "more answers")
