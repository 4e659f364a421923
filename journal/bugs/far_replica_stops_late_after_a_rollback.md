# A far replica of a small fleet ran on for over 10 s after a rollback

**How it showed.** With 503s for a tenth of the requests, `running_processes_stop_after_a_rollback_while_the_fleet_is_slowed` failed for 13 of 120 seeds at `8e67f48d`. Its usual six passed.

**Cause.** In the run that was traced, Sydney's replica had found a tide missing, and was finding out why. That takes about 20 round trips in turn, and more with retries.
The gatherer had long since left its signal, which takes a few. But a reader in a small fleet never looked for a signal, since it checks every tide itself.

**Fix** (`log/src/tide_reader/recheck.rs`). Such a reader looks for the signal too, while it examines a missing tide.

**Test.** That scenario with `SCENARIO_SEEDS=120`. Just before the fix 7 seeds failed, and now 2 do.

**What is left.** In seeds 83 and 111, London's replica still takes over 10 s.

**Cost.** One GET for each term every 1.5 s, during an examination.

**Found by** the scenario, when other changes gave it a new timing.
