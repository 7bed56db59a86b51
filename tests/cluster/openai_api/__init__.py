"""OpenAI's clients work unchanged, and what is not supported is refused."""
