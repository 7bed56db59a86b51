# A GLM call with another tag missing was whole and wrong

Rank 2, fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes.

**How it showed.** A scripted model left out each tag in turn. Without a `</arg_key>`, the name gained a line break. Without either tag between two
arguments, the first swallowed the second. Those calls were whole.

**Cause.** [The earlier fix](glm-call-gives-an-argument-the-next-ones-value.md) looked only between a key's end and its value.

**Fix.** A call is also not whole if a key has no closing tag, or if a value has a `</arg_key>` and an `<arg_value>` that it never closes. Its arguments then end with a stray tag.

**Cost.** A string that quotes just those two tags counts as such a slip. One that quotes a whole pair does not.

**Tests.** `AnswerParts.APairedCallThatLacksAnyTagIsNotWhole`.
