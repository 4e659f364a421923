# Racing the PUTs of tides
