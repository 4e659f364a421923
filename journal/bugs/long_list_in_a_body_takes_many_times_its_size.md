# A long list in a request took many times its size

**How it showed.** A rejected query of 8 MB took 125 MiB. Sixty of 800 kB took a replica with `--memory 128MiB` to 517 MiB.

**Cause.** Two bytes of `equals` become 24. The list's length was checked only after the query had waited for its turn.

**Fix.** `list_of_up_to` stops parsing at the first item too many. All five lists use it: `equals`, `rows`, `ops`, `if` and `if_exists`.

**Test.** `fixed/long_list_in_a_body_takes_many_times_its_size.py`.

**Cost.** The error gives the limit and the place in the body, and no longer the list's length.

**Found by** an independent test of the core.
