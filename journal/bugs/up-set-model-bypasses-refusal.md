# `moehub up --set model=OTHER` changed a folder's model, and never became ready

Rank 3, fixed.

Found in a check by a model. The override was applied after the model had been opened and checked. It is now
treated as `--model`, for new folders too.

Test: `test_another_model_is_refused_as_a_setting_too` in `tests/cluster/operator_tools/test_up_folders.py`.
