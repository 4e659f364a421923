"""Counts scans from a queue that may deliver a message many times. Each scan counts once.

Run `tidemark dev`, and then `python consumer.py FILE`. Other replicas' URLs may follow.
It prints what became of each delivery, and ends when the queue is empty.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from message_queue import Message, Queue

from tidemark import Client, RowId, TidemarkError

DEV_REPLICAS = ["http://127.0.0.1:7400", "http://127.0.0.1:7401", "http://127.0.0.1:7402"]
THREADS = 25
# No write takes longer than `RETRY_FOR`, so a message is seldom with two threads at once.
RETRY_FOR, VISIBILITY_TIMEOUT = 8, 10
# The database remembers a key for an hour by default. After that, a repeat would count again.
MAX_REDELIVERY_AGE = 50 * 60


def handle(db: Client, queue: Queue, message: Message) -> str:
    """Writes first and acknowledges afterwards, so a crash at any point loses nothing."""
    if time.time() > message.first_received_at + MAX_REDELIVERY_AGE:
        queue.reject(message, "it may have counted, and its key may be forgotten")
        return "rejected"

    # The operations depend only on the message, so that every delivery makes the same write.
    scan = RowId("shipments", message.body["shipment"]).incr("scans", message.body["parcels"])
    try:
        # In a session of its own, or a restored database would reject the session's token with
        # `invalid`, and every message would look wrong.
        saved = db.session().write([scan], idempotency_key=f"scans/{message.id}")
    except TidemarkError as error:
        if error.is_transient:
            # It may have been saved or not. The next delivery is right in both cases.
            return "postponed"
        if error.code in ("unauthenticated", "forbidden"):
            # The token is wrong, and the message is not. It stays in the queue.
            raise
        queue.reject(message, str(error))
        return "rejected"
    queue.acknowledge(message)
    return "replayed" if saved.replayed else "saved"


def consume(db: Client, queue: Queue) -> None:
    while queue.pending():
        if message := queue.receive(VISIBILITY_TIMEOUT):
            print(f"{handle(db, queue, message)} {message.id}\n", end="", flush=True)
        else:
            time.sleep(0.5)


def main(path: str, *urls: str) -> None:
    queue = Queue(path)
    with (
        Client(urls or DEV_REPLICAS, retry_for=RETRY_FOR) as db,
        ThreadPoolExecutor(THREADS) as pool,
    ):
        for consumer in [pool.submit(consume, db, queue) for _ in range(THREADS)]:
            consumer.result()


if __name__ == "__main__":
    main(*sys.argv[1:])
