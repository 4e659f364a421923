# The main job at full size, after the work on threads and requests

## The question

**At 300 replicas, 400 million rows, and 30,000 writes and 60,000 reads a second, how soon does the new build show a write, against `3a2dad47`? Where does the time go, and do faults still triple the requests?**

One machine cannot answer that. 300 replicas at that load need 39 cores, and the load and the stores need more.
