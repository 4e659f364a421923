# Strong reads

## The problem

A strong read must see every write that was saved before it began. Saving does not wait for the
gatherer, so such a write may be lying in any of 300 logs, in no tide yet. The gatherer has to read
every log to its end *after* the read began, and say so in a tide.

## First design: find the first tide that does not exist

The reader finds a tide `n` that is not there yet, confirms the 404 against the manifest, and waits
for a tide that says "every log was drained after `n`". Two things spoke against it once probes were
[timed](probing.md):

- A reader in Sydney is six tides behind by the speed of light, so the next tide always exists. It
  would have to guess ahead, and then prove that the term it guessed in was still the live one.
- A timed probe never gets a 404, so the gatherer never sees the end of a busy log. Draining all the
  time, in case someone is waiting, would double its requests.

## Chosen: the reader asks, through its own log

The replica sets `wants_drain` in its next segment. The tide that takes that segment was cut after
the read began, with no 404 to interpret. The gatherer notes it in `drain_asked`, probes every log
until it finds a free slot, and then raises `drained`. Both numbers are in the header, so a
successor finishes a drain that its predecessor was asked for, and a reader that leaps to a
snapshot still knows what to wait for.

Any number of strong reads share one segment and one drain, and they cost nothing when there are none.

The price is that a strong read needs to write, so it fails on a replica that can only read from
the bucket, and that it takes two trips through the gatherer: about a second from Sydney.
