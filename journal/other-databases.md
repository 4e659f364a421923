# The sources of the comparison with other databases

No figure here was measured on the present build.

## DynamoDB global tables

Nothing was run. The behaviour is from AWS's page on [the default mode](https://docs.aws.amazon.com/amazondynamodb/latest/developerguide/global-tables-mrec.html), which gives a typical delay and no percentile.
So it cannot show that Tidemark's p99 is half of DynamoDB's, which was a goal.

The prices are list prices for the peak's writes in three regions: about $0.58 a million with provisioned capacity that is fully used, and $2.00 on demand. They were worked out when the targets were set, and not looked up again.
They include the servers, and Tidemark's price does not. Tidemark's target of $1.00 is half of the price on demand, and more than the provisioned one.

## PostgreSQL's logical replication

Its manual says [what a conflict does](https://www.postgresql.org/docs/16/logical-replication-conflicts.html).

The figures are from one trial before format 4, side by side on three nodes, with one synchronous peer for PostgreSQL. Its scripts and its raw results are not in this repository, so it cannot be repeated from here.

- PostgreSQL showed writes about three times sooner, and took twelve times the CPU for a write.
- With US-East cut off, PostgreSQL's other two nodes went on. Tidemark had its only bucket there, so London and Sydney saved none of 290 writes each. That led to [the quorum](quorum.md).
- PostgreSQL counted a write twice if it was retried in another region during a cut.

## SlateDB

[Its entry](slatedb.md) has the method and the runs. [The manual](../docs/comparison.md) quotes the second comparison.
