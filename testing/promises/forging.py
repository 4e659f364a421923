"""The list of forgeries that `doctor.py` tries."""

FORGERIES = []


def forges(promise, mix="sampler"):
    def register(function):
        FORGERIES.append((mix, promise, function))
        return function

    return register


def line_of(lines, entry):
    return next(
        line
        for line in lines
        if line["e"] == entry.e and all(line[k] == getattr(entry, k) for k in line)
    )
