"""One large batch read of cold rows must not take twice its size in memory.

CONTROL=1 reads the same rows in batches of 10."""

from _batches import read_large_batch
from rig import verdict

grown, size = read_large_batch()
verdict(grown > 1.85 * size, f"{size:.0f} MiB of rows took {grown:.0f} MiB")
