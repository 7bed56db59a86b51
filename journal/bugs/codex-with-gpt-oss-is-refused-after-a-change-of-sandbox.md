# With gpt-oss, Codex was refused once its sandbox had changed

Rank 3, fixed in 0.15.0.

**Found by** a tester, a model, with Codex CLI 0.173.0 and a scripted model.

**How it showed.** Codex added a developer's message to its history, and every later request got a 400.

**Cause.** The template shows only a first system message, so later ones were refused.

**Fix.** They are joined to the first. As a user's turn they would have kept the cached prefix, but lost their authority.

**Cost.** The prompt is computed again once after such a message.

**Tests.** `test_gpt_oss_is_shown_a_later_system_message_with_the_first` in `tests/trained/test_agents_requests.py`.
