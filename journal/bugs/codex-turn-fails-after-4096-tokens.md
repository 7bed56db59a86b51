# Codex's turn failed after 4,096 tokens

Rank 3, fixed in 0.15.0.

**Found by** a tester, a model, with Codex CLI 0.173.0 and a scripted model.

**How it showed.** A model that reasoned long got an incomplete response, and Codex exited.

**Cause.** Codex names no limit, and the default was 4,096.

**Fix.** A response with tools, or from a model that reasons, gets 32,768 by default. All that the context leaves was rejected: a request is refused if its longest answer could never fit in the caches.

**Cost.** Such an answer can run eight times as long. Workers with room for fewer positions than that refuse it until it names a limit.

**Tests.** `test_a_response_that_may_reason_has_room_for_a_long_answer` in `tests/trained/test_agents_requests.py`.
