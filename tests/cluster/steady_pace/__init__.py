"""Neither a slow node nor another client holds up a stream."""
