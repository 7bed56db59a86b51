# Where the time goes at full size

## The question for 16 machines

One machine holds only shrunken shapes of the main job, whose workers share its memory and have no real links. How does a round of the whole 122 GB model divide among
arithmetic, messages and waiting when 400 streams run on 16 separate machines, and which machines are last? Sixteen machines of 32 GiB are the fewest that hold the model twice.
