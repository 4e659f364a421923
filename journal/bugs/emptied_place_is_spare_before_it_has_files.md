# An emptied place was spare before it had its files

**How it showed.** Two places of a quorum were emptied in turn, each while `tidemark_spare_places` was 1. It was then 1 again, although only one place had the rows.

**Cause.** A place counts again once it has its slots and votes. The gauge does not look at files, and the sweeper misses them only at its next listing. By reading, `status` ignores the history's files.

**Fix.** The gauge and the console list the files of every place, and say 0 unless each is in two, as `status` does. All three count the history's files too. A refill makes the sweeper list that place at once.

Rejected: letting the place count only once it has its files. Decisions would then need both others for as long as the copying takes. A first attempt was given up when four scenarios failed, untraced.

**Tests.** `no_place_is_spare_while_only_one_has_a_file`, `an_emptied_place_does_not_wait_for_the_next_listing_to_get_its_files`, and `testing/known-bugs/fixed/emptied_place_is_spare_before_it_has_files.py`.

**Cost.** Each compactor, and each replica whose console is open, lists the files of three places every 2 s, and keeps the pins in memory.

**Found by** an independent test of the core.
