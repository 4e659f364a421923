"""One large batch read is held whole, and can take more than its size and the limits together.

CONTROL=1 reads the same rows in batches of 10."""

from _batches import read_large_batch
from rig import verdict

grown, size = read_large_batch()
verdict(grown > 2 * 32, f"{size:.0f} MiB of rows took {grown:.0f} MiB, with limits of 32 in all")
