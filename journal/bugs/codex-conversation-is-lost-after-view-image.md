# One call of Codex's `view_image` ended its conversation

Rank 3, fixed in 0.15.0.

**Found by** a tester, a model, with Codex CLI 0.173.0 and a scripted model.

**How it showed.** The tool's result had a picture, and every later request got a 400.

**Cause.** Any part that was not text was refused, and Codex sends its whole history each time.

**Fix.** In a tool's result, the model is shown a line that says that a picture was left out. A user's own picture is still refused.

**Tests.** `ToolCallsTest.APictureIsLeftOutOfAResultButRefusedInAMessage`.
