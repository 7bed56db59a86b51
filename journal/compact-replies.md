# Replies that the runner weighs

## The problem

[A trace on 16 machines](where-the-time-goes.md) showed that replies are two thirds of a round's bytes. In version 4 a row of `full` goes to an expert in 2,622 bytes, and came back as
a weighted 32-bit sum of 10,240. The expert's output has only 5,160 bytes of information, since the arithmetic rounds it to 16 bits a value. Weighting it is what makes it longer.

## Options

| A reply holds | Bytes of a row with 1, 2 and 4 experts at one server | |
|---|---|---|
| A weighted sum | 10,240; 10,240; 10,240 | As it was |
| Each expert's output | 5,160; 10,320; 20,640 | The server would need no sums. But a model with eight choices on two workers would send twice as much as before |
| **A single output, or the sum of several** | 5,160; 10,240; 10,240 | No reply grows |
| Sums rounded to 16 bits | 5,160 each | The bits would depend on which server has which expert |

The call already says how many choices each row has, so the reply needs no marks. A repeated call keeps its name only if it has the same choices, and so the same form.
Narrow sums have 16 bits anyway, and versions 2 and 3 do not round an expert's output, so their replies are as they were.
Small experts keep sums too. Their rows are short, and their layouts [roll](rounds-of-two-releases.md) beside 0.13.1, which knows no other form.

## A wrong guess

The prototype applied Compact to the rounded output, and its tokens were right. But rounding twice is not harmless. A value just above -2^(15 + e) is rounded to -32,768,
whose magnitude has 16 bits. The second Compact then raises the block's exponent, and its other values lose their last bit. For random values that is about one block in 10^5,
and `full` makes millions of blocks a round. `pack_output` instead takes the least exponent at which every value fits, and its test aims each block's peak at a power of two.

The runner multiplies the 16-bit value by the weight and shifts by 15 less the exponent. That is one multiplication, where weighing the 32-bit value took two.

## The gain

These are the bytes that all workers sent for 400 answers of 40 tokens. The model is `scale` with 4-bit experts and 12 layers, in one stage on 15 workers.

| | 0.13.1 | Now | Ratio |
|---|---|---|---|
| For each row and layer, with the head, mirrors, framing and TLS | 11,804 | 7,868 | **0.67** |
| Calls and replies alone, by arithmetic | about 10,900 | about 7,100 | 0.65 |

Packing takes 0.2% of the workers' time, and adding 0.3%. One machine shows no gain, since its loopback has no limit of bytes. Two pairs on `scale` against the commit before the round's redesign
gave 0.88 and 1.10 times the rate. The median first token was 1.32 times as late in both. That build also had the split of the runner, and the cause was not traced.
