"""Forged records of a move to a quorum, and of a promotion."""

from forging import forges, line_of

REFUSAL = dict(status=1, said="the database is moving to other places")


@forges("Q4", "becomes-quorum")
def the_move_fails(h, lines):
    line_of(lines, h.all["places"][-1]).update(status=2)


@forges("O3", "becomes-quorum")
def verify_refuses_after_the_move(h, lines):
    line_of(lines, h.all["verify"][-1]).update(REFUSAL)


@forges("O3", "calm-replacement")
def verify_refuses_during_a_replacement(h, lines):
    move = h.all["places"][-1]
    lines.append(dict(e="verify", t0=move.t0, t1=move.t1, **REFUSAL))


@forges("M4", "promotion")
def the_promotion_fails(h, lines):
    line_of(lines, h.all["promotion"][-1]).update(status=1)
