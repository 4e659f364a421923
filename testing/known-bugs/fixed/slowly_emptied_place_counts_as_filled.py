"""A place that is emptied key by key costs no saved write, although another is down (Q8, B2, D6).

One pass deletes London's keys in their order, and is slow just after the continuity marks. The
sweeper begins to replace London meanwhile."""

from _emptying import lose_around_an_outage

lose_around_an_outage(before=lambda key, mark: key <= mark, during=lambda key, mark: key > mark)
