# A retried request with several choices got one answer made by two models

Rank 1, fixed.

**Found by** an independent tester of groups, a model. A keyed list was given up when two of its six choices had begun, and retried after `group switch`. The other four were the new model's, under the old one's name.

**Cause.** Each choice was looked for alone, and one that was not found began with the model that had the name by then.

**Fix.** A keyed list sends its first choice alone, and that stream's model is the list's. If it is not the model that the body was parsed for, the body is parsed again. If that model is no longer served, the choices may only join, and the first that finds nothing gives 409 `wrong_model`.
So does any choice whose stream is another model's, as one that 0.12.0 began can be.

A list's ids also include their digests now. The test showed that a choice could join a single request with the same key by its id alone, and was then not found after the switch.

Searching for all choices before beginning any was declined: two attempts at nodes with different cluster files could both find nothing, and then each win some choices. The claim on the first choice lets only one win.

**Cost.** A keyed list's later choices begin one search and one vote later.

**Test.** `test_all_choices_of_a_retried_list_are_by_the_model_that_began_it`.
