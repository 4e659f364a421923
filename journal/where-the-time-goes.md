# Where the time goes

## The question

**With CPU to spare, how long does the main job take at full size, and what does it wait for?** And does the same fleet carry other traffic, and the loss of a region?

One machine cannot answer that: [300 replicas fill its 32 cores](sharing-cores.md), so their queues hide all else, and the benchmark marks most such runs as no result.
The smallest cluster that can is 15 machines of 8 cores for the replicas, since `jobs` needs about 63 cores and a machine that is over 60% busy adds its own queue.
Each compactor has one more, and twelve of 4 cores keep the objects.
