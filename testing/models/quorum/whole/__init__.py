"""The whole protocol, under random schedules.

A process is a generator of requests, each to one place. `world` has the places and the promises,
`manifest` the register, `readers`, `gatherers` and `compactors` the processes, and `schedule` runs
them.
"""
