# Switching format features on

## The problem

Two versions of the program run side by side during an upgrade. The newer must not write what the
older would misread. Processes never talk to each other, so only the bucket can say who is running.

## Options

| Option | Verdict |
|---|---|
| The compactor switches features on when all live logs understand them | No step to forget, but the operator loses the way back at a moment that they did not choose. |
| Every process registers itself, standbys too | Exact, but it needs a lease for each process, and a paused one would still be missed. |
| **A command that checks what the bucket already shows, and swaps the manifest** | Chosen. Join requests, tide headers and the manifest say what their authors understand. |

The check cannot be complete, so safety does not rest on it. Each object names the features that its
reader needs, and a process that lacks one stops.

## The running compactor

The compactor takes any manifest that it did not write for a rival's, and ends its epoch. If the swap
kept its name there, it would then wait out its own silence, 21 s by default. Teaching it to adopt a
foreign manifest would weaken the rule that only one process publishes in an epoch. So the swap also
marks the manifest as vacant, and the compactor or its standby claims the next epoch without waiting.
The cost is the merges that were under way.

## Testing without a feature

The refusal is in the decoder, which has no context through which a test could pass a set of features.
Passing one through every call would serve only tests. So the set belongs to the process, and an
environment variable adds one reserved bit that means nothing. The test then runs real processes of
"both versions", and sees the old ones exit with the real error.
