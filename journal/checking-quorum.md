# Checking the quorum from outside

## By hand
