# The time of CI, and of the first build

**Problem.** `.ci/run` took 28 minutes on 32 cores from a fresh checkout, and every change waited for it. The README's first command compiled for 6 minutes.

## Where the time went

Measured on 32 cores at a load of 40 to 80 from other work, with six test threads. So the CPU times are sound, and the wall times are upper bounds.

| Part | CPU | Wall |
|---|---|---|
| Building all targets, on a quiet machine | 46 min | 195 s |
| The simulator's 475 scenarios | 51 min | 222 s |
| All other test programs together | 15 min | 563 s |
| Of those: the lab's scenarios, three stores, the API | 189, 148 and 86 s | 114, 58 and 49 s |
| Installing the other stores | 6 min | 196 s |
| The models | 6.5 min | 202 s |

The lints, the stores, the main build and the build of the race tests ran one after another, and so did all test programs. Only the first two rows can use most of the machine.
The tests on real processes mostly wait: each program needs two or three cores.

## Options

| Option | Verdict |
|---|---|
| Start everything at once | Tests on real processes, Azurite's above all, have failed at a load near 100. Compilers also compete for the disk, which `nice` does not divide. |
| `cargo nextest` | Not tried. It runs each test in its own process, which defeats the semaphores that limit the clusters, and a new machine would have to compile it. |
| Fewer seeds, or shorter fault rounds | Weakens the tests. |
| **Two phases** | Chosen. |

First, all that compiles or installs runs at once. Cargo locks a build folder, so the lints and the race tests have their own. Then come the tests on real processes, in four queues.
The simulator runs beside them at the lowest priority, since virtual time has no deadline to miss. Below 16 cores, one part runs at a time.

The priority alone was not enough. With every core busy, the load reached 120, and `servers_say_that_the_clock_is_wrong_and_recover_with_it` failed: a background thread had checked the clock, and the test
set it to 1927 before that thread signed its request. That window is microseconds long unless the thread loses its core. So the simulator now gets only half of the cores. The window remains, since the library reads the clock itself.

`cargo test -p` would choose other features and compile the dependencies again. So `scripts/test-crates` asks cargo for the test programs, and runs them itself. A new one is found without being listed.

The first whole run took 208 CPU-minutes, so 32 cores cannot do it in under 6.5 minutes. It shared the machine with a load of 115 to 205, and took 26 minutes. Two of Azurite's tests failed at a load of 175.
A later cold run took 14 min 39 s, beside other work that used 5 to 10 cores: 374 s for the first phase, 294 s for the tests, and the rest for the known bugs.
The known bugs took 3 minutes, all of it in one script. They still run last and alone, since they flood and move hundreds of megabytes.

## The first build

A release build ends with link-time optimisation of the whole program on one core, and the README's command asked for that. The options were a profile without it, or the ordinary
development profile, which the tests already run real clusters with. The second needs no flag, so the README uses it. What is shipped and measured is unchanged.

## The tests of other stores run alone

The end-to-end test on Azurite failed in two full runs in a row, at load averages of 80 to 100: a session was not caught up in time, and `verify` got no answer in 4 s. No promise about data was broken.
Azurite's one thread is at 100% while that test's load runs, and the tests of the clients now run beside it with ten processes where they had four. So `testing/acceptance` runs after the other parts. No test changed.
Whether the racing of PUTs has added to Azurite's load was not measured.

## Compiling each task once

A release build took eleven minutes, nearly all of it in link-time optimisation on one core. That is now the profile `shipped`, and `--release` has none.

Without it, the program's own crate was still the longest step: 98 s of 202 s in a development build on a busy machine, and it cannot begin before all libraries are done. The compiler's statistics of instantiated functions showed why.
The body of an `async fn` is compiled where it is polled, even if it is not generic. So the whole engine and every command were compiled in the program, and again in the simulator and in each test program.

| Change | Effect |
|---|---|
| `Replica::launch` and `Compactor::launch` return boxed futures | The program's crate took 74 s for 98 s, on the same busy machine. It costs one allocation at each start. |
| The commands in `admin` do too, through an attribute | They are compiled beside the engine, and no longer after it. |
| Boxing reads and writes | Not done. It would cost an allocation for each request. |

With all that, `cargo build --release --bin tidemark` from nothing took 169, 210 and 290 s on 32 cores. In the last two runs the cores waited 47 and 275 s for their host.
In the first, the dependencies and the lower crates took 62 s, `admin` 64 s, and the program 43 s. Two thirds of `admin`'s time pass on one core, before any code is generated.
Futures without `Send` might shorten that, but the simulator spawns the commands, and needs it.

## Three bug scripts run last

A cold run of `2f636a04` took about 35 minutes, of which the known bugs took 691 s beside the simulations. Three scripts failed there:

| Script | In that run | On a quiet machine |
|---|---|---|
| `far_gatherer_makes_healthy_answers_stale` | 79 of 903 answers were stale | 0 to 8 of about 1,125, in four runs |
| `queueing_store_gets_writes_refused` | 4 of 400 writes were refused | None, in four runs |
| `paused_gatherer_passes_its_seals_twin` | It twice could not set up its case | It can in about one try of three, and then passes |

They now run after the other scripts, with the same assertions, and a set-up gets twenty tries for two. Whether format 4 was as sensitive to load was not measured.
In the third script's failed set-ups, the second claim is refused, apparently because the first has already won. The cause was not traced.
To pause the successor for 5 s did not help (1 of 6), and nor did another write while the replica reads no tides (0 of 10).

The script relied on the successor to drop the first claim as too old, and rule K10 now has it judged. So the row is now created before the takeover, which makes that claim false, and a set-up gets two tries again.
