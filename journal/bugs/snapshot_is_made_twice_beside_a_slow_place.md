# `snapshot create` begins again beside a slow place

**Open.** No promise sets the limit.

**How it shows.** `commands_do_not_stall_beside_a_slow_or_destroyed_place` failed in 5 of 40 seeds. The command took 17 to 18 s against 16, and 11 to 12 s in two seeds that passed.

**Cause.** Its swap is lost if the compactor publishes between the command's read of the manifest and that swap. With one place 3 s slow, those are about 3 s apart, and a manifest comes every 10 s.
A turn keeps manifests only 5 s apart, so it changes nothing at the default setting. The second attempt takes 5 to 6 s. A change of compactor was blamed at first, but the failure needs none.

The test's looser limit of 22 s can be missed too: one of 18 seeds took 24.4 s, and passes again only because its timing has changed. Its lost swap took 3.5 s, two requests for a turn 2 s, and the second attempt 4 s.

**Not tried.** A turn could hold back the next manifest until the command has swapped. Standby compactors would then have to wait longer too.

**Test.** `no_snapshot_is_made_twice_beside_a_slow_place` is expected to fail. Beside a destroyed place, every run must still keep the 16 s.

**Found by** running a loosened test on more seeds.
