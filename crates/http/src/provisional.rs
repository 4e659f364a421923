//! The CPU that *provisional* connections may use: those that have shown no valid token yet.
//!
//! With a task each, they would get as much of a thread as their number gives them, and pulling and
//! pushing would wait for all of them. So they share one task, which measures the time that they
//! take. A connection gets a task of its own once it is confirmed.
//!
//! A *step* is one poll of one connection. `socket` and `gated_reader` keep each step short. While
//! the thread has other work, the steps together get a quarter of its time, and otherwise all of it.
//!
//! A client with a token looks like any other until its first request, so the order matters too:
//!
//! - Each [`Stage`] gets an equal part of the time. A flood of TLS hellos then delays neither the
//!   handshakes that are under way, nor a health check on a connection that is open.
//! - Connections can be opened faster than they get steps. So one that has sent nothing, or only part
//!   of a first message, is in another stage than those that have sent all of one.
//! - Whole messages can come too fast as well. Plain HTTP/1.1 shows its token without being parsed,
//!   so a request with a valid one has a stage of its own. HTTP/2 and TLS do not show it.
//! - Within a stage, the clients' addresses take turns.
//! - Of one address's new connections, the last to become ready goes first. In order of arrival,
//!   every one of them would time out behind a long enough queue.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::task::{coop, yield_now};

use super::connection::{BYTES_PER_STEP, Connection};
use super::slots::Evicted;

/// How long steps may follow one another on a thread that has nothing else to do.
const IDLE_SLICE: Duration = Duration::from_millis(1);
/// The same on a thread that is busy, however long its other tasks have taken.
const MAX_SLICE: Duration = Duration::from_millis(25);
/// For each unit of time that the other tasks take, the steps may take this fraction of one.
const SHARE_DIVISOR: u32 = 3;
/// If a yield returns this soon, the thread had no other work.
const IDLE_YIELD: Duration = Duration::from_micros(50);
/// The steps that are enough for a handshake and a first request.
const EARLY_STEPS: u8 = 12;
/// The first byte of a TLS hello.
const TLS_HANDSHAKE: u8 = 22;

/// How far a connection has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// It has sent nothing. Its step only starts its timeout, or closes it.
    Silent,
    /// Part of its first message is waiting.
    Partial,
    /// Its first message is waiting. With TLS, its next step may need a signature.
    New,
    /// Its first request is waiting, and shows a valid token.
    WithToken,
    /// It has taken fewer than [`EARLY_STEPS`] since.
    Early,
    /// It has taken more, or [`Connection::is_deferred`].
    Late,
}

impl Stage {
    /// The stage of a connection from which nothing has been read, if these bytes are `waiting`.
    fn of_unread(waiting: &[u8], shows_token: impl Fn(&[u8]) -> bool) -> Self {
        let is_whole = match *waiting {
            [] => return Self::Silent,
            [TLS_HANDSHAKE, _, _, high, low, ref hello @ ..] => {
                hello.len() >= u16::from_be_bytes([high, low]).into()
            }
            _ if shows_token(waiting) => return Self::WithToken,
            // An empty line ends a head, and is part of the preface of HTTP/2.
            _ => waiting.windows(4).any(|bytes| bytes == b"\r\n\r\n"),
        };
        if is_whole { Self::New } else { Self::Partial }
    }
}

/// Runs provisional connections on one task.
pub struct Scheduler(UnboundedSender<Event>);

enum Event {
    Accepted(u64, Box<Entry>),
    Woken(u64),
}

struct Entry {
    connection: Arc<Connection>,
    serving: BoxFuture<'static, ()>,
    evicted: Evicted,
    waker: Waker,
    address: IpAddr,
    /// The steps since the first bytes were read.
    steps: u8,
    /// Its place, while it waits for a step.
    queued: Option<(Stage, u64)>,
}

struct Wakeup(u64, UnboundedSender<Event>);

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        let _ = self.1.send(Event::Woken(self.0));
    }
}

impl Scheduler {
    /// Starts the task. It ends when the scheduler and all its connections are gone. `shows_token`
    /// is as [`Handler::shows_token`](super::Handler::shows_token).
    pub fn start(shows_token: impl Fn(&[u8]) -> bool + Send + 'static) -> Self {
        let (sender, events) = mpsc::unbounded_channel();
        tokio::spawn(State::default().run(events, shows_token));
        Self(sender)
    }

    /// Runs `serving` to its end, unless the connection is evicted. `address` is from [`network_of`].
    pub fn add(
        &self,
        connection: Arc<Connection>,
        address: IpAddr,
        evicted: Evicted,
        serving: BoxFuture<'static, ()>,
    ) {
        let id = connection.slot.id;
        let waker = Arc::new(Wakeup(id, self.0.clone())).into();
        let entry = Entry { connection, serving, evicted, waker, address, steps: 0, queued: None };
        let _ = self.0.send(Event::Accepted(id, Box::new(entry)));
    }
}

/// One IPv6 host usually has a whole /64 to choose its addresses from.
pub fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[derive(Default)]
struct State {
    entries: HashMap<u64, Box<Entry>>,
    /// One for each [`Stage`].
    queues: [Queue; 6],
    next_ticket: u64,
}

impl State {
    async fn run(
        mut self,
        mut events: UnboundedReceiver<Event>,
        shows_token: impl Fn(&[u8]) -> bool,
    ) {
        // The time that steps have taken, and may take, since the scheduler was last idle.
        let (mut spent, mut allowed) = (Duration::ZERO, IDLE_SLICE);
        loop {
            while let Ok(event) = events.try_recv() {
                self.handle(event, &shows_token);
            }
            if spent >= allowed {
                let began = Instant::now();
                yield_now().await;
                let away = began.elapsed();
                allowed = match away < IDLE_YIELD {
                    true => spent + IDLE_SLICE,
                    false => (allowed + away / SHARE_DIVISOR).min(spent + MAX_SLICE),
                };
                // A step during which the process was paused must not stop the others for as long.
                allowed = allowed.max(spent.saturating_sub(MAX_SLICE));
            } else if let Some((stage, id)) = self.next() {
                let took = self.step(id).min(MAX_SLICE);
                self.queues[stage].spent += took;
                spent += took;
            } else {
                let Some(event) = events.recv().await else { return };
                self.handle(event, &shows_token);
                (spent, allowed) = (Duration::ZERO, IDLE_SLICE);
            }
        }
    }

    /// Queues a connection for a step. One that has been evicted is closed at once.
    fn handle(&mut self, event: Event, shows_token: impl Fn(&[u8]) -> bool) {
        let id = match event {
            Event::Accepted(id, entry) => {
                self.entries.insert(id, entry);
                id
            }
            Event::Woken(id) => id,
        };
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let evicted = pin!(coop::unconstrained(&mut entry.evicted));
        let context = &mut Context::from_waker(&entry.waker);
        let is_evicted = evicted.poll(context).is_ready();
        // A silent connection that is woken may have sent something.
        let leaves_queue = |(stage, _): &mut _| is_evicted || *stage == Stage::Silent;
        if let Some((stage, ticket)) = entry.queued.take_if(leaves_queue) {
            self.queues[stage as usize].remove(entry.address, ticket);
        }
        if is_evicted {
            self.entries.remove(&id);
        } else if entry.queued.is_none() {
            self.next_ticket += 1;
            let (stage, ticket) = match entry.steps {
                _ if entry.connection.is_deferred() => (Stage::Late, self.next_ticket),
                0 => {
                    let buffer = &mut [0; BYTES_PER_STEP];
                    let waiting = entry.connection.socket.peek(context, buffer);
                    (Stage::of_unread(waiting, shows_token), u64::MAX - self.next_ticket)
                }
                1..EARLY_STEPS => (Stage::Early, u64::MAX - self.next_ticket),
                _ => (Stage::Late, self.next_ticket),
            };
            entry.queued = Some((stage, ticket));
            self.queues[stage as usize].push(entry.address, ticket, id);
        }
    }

    /// The next connection of the stage that has had the least time, and that stage's index.
    fn next(&mut self) -> Option<(usize, u64)> {
        let mut stages = [0, 1, 2, 3, 4, 5];
        stages.sort_by_key(|&stage| self.queues[stage].spent);
        let (stage, id) = stages.into_iter().find_map(|at| Some((at, self.queues[at].pop()?)))?;
        // A stage with nothing to do saves up no time.
        let least = self.queues[stage].spent;
        self.queues.iter_mut().for_each(|queue| queue.spent = queue.spent.max(least));
        Some((stage, id))
    }

    /// Polls one connection. Returns how long that took.
    fn step(&mut self, id: u64) -> Duration {
        let mut entry = self.entries.remove(&id).expect("a queued connection has an entry");
        let began = Instant::now();
        // The runtime's own budget would end a slice after a few connections.
        let serving = pin!(coop::unconstrained(&mut entry.serving));
        let is_open = serving.poll(&mut Context::from_waker(&entry.waker)).is_pending();
        if is_open && entry.connection.is_confirmed() {
            tokio::spawn(entry.serving);
        } else if is_open {
            entry.steps = entry.steps.saturating_add(entry.connection.socket.has_read().into());
            entry.queued = None;
            self.entries.insert(id, entry);
        }
        began.elapsed()
    }
}

/// The connections of one stage that wait for a step.
#[derive(Default)]
struct Queue {
    /// The keys of `waiting`, in the order of their turns.
    addresses: VecDeque<IpAddr>,
    /// Each address's connections, by ticket. The lowest ticket goes first.
    waiting: HashMap<IpAddr, BTreeMap<u64, u64>>,
    spent: Duration,
}

impl Queue {
    fn push(&mut self, address: IpAddr, ticket: u64, id: u64) {
        let waiting = self.waiting.entry(address).or_insert_with(|| {
            self.addresses.push_back(address);
            BTreeMap::new()
        });
        waiting.insert(ticket, id);
    }

    fn remove(&mut self, address: IpAddr, ticket: u64) {
        self.waiting.get_mut(&address).and_then(|waiting| waiting.remove(&ticket));
    }

    fn pop(&mut self) -> Option<u64> {
        loop {
            let address = self.addresses.pop_front()?;
            if let Some((_, id)) = self.waiting.get_mut(&address)?.pop_first() {
                self.addresses.push_back(address);
                return Some(id);
            }
            self.waiting.remove(&address);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::pauses::Backlog;
    use crate::socket::is_readable;
    use crate::stream_table::TableRoom;
    use crate::{Budget, Slots, bearer};

    /// How many steps come before that of a connection that sends one message, when 100 newer ones from
    /// its address send `flood`. It sends `early` before they come, and `late` once all are queued.
    async fn steps_ahead_of(early: &[u8], late: &[u8], flood: &[u8]) -> usize {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (sender, mut events) = mpsc::unbounded_channel();
        let (scheduler, slots, mut state) = (Scheduler(sender), Slots::new(1, 0), State::default());
        let shows_token = |head: &[u8]| bearer::in_unparsed_head(head) == Some(b"hands");
        let mut clients = Vec::new();
        for bytes in [early].into_iter().chain([flood; 100]) {
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            client.write_all(bytes).await.unwrap();
            let (stream, from) = listener.accept().await.unwrap();
            while !bytes.is_empty() && !is_readable(&stream) {
                stream.readable().await.unwrap();
            }
            let (slot, evicted) = slots.take(from.ip());
            let tables = [0; 2].map(TableRoom::new);
            let connection = Connection::new(
                stream,
                slot,
                Backlog::none(),
                Budget::new(0),
                tables,
                Arc::default(),
            );
            scheduler.add(connection.into(), from.ip(), evicted, std::future::pending().boxed());
            state.handle(events.recv().await.unwrap(), shows_token);
            clients.push(client);
        }
        clients[0].write_all(late).await.unwrap();
        let socket = state.entries[&0].connection.socket.clone();
        while socket.reads().is_some() {
            yield_now().await;
        }
        // The runtime looks at the sockets while the task sleeps.
        tokio::time::sleep(Duration::from_millis(20)).await;
        while let Ok(event) = events.try_recv() {
            state.handle(event, shows_token);
        }
        let next = || {
            let (stage, id) = state.next()?;
            state.queues[stage].spent += IDLE_YIELD;
            Some(id)
        };
        std::iter::from_fn(next).position(|id| id == 0).unwrap()
    }

    #[tokio::test]
    async fn a_whole_first_message_does_not_wait_for_silent_or_slow_connections() {
        for whole in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"\x16\x03\x01\x00\x05hello"] {
            for sent in [0, 1, whole.len() - 1] {
                let ahead = steps_ahead_of(&[], whole, &whole[..sent]).await;
                assert!(ahead <= 2, "{ahead} steps come first if the others send {sent} bytes");
            }
        }
    }

    #[tokio::test]
    async fn a_request_with_a_token_does_not_wait_for_whole_messages_without_one() {
        let request = |headers: &str| format!("GET / HTTP/1.1\r\n{headers}\r\n\r\n");
        let floods = [
            "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_owned(),
            request("Host: db"),
            request("Authorization: Bearer hand"),
            // One connection gets one guess.
            request("Authorization: Bearer hand\r\nAuthorization: Bearer hands"),
        ];
        for header in ["Host: db\r\nAuthorization: Bearer hands", "authorization:bearer hands "] {
            for flood in &floods {
                let ahead = steps_ahead_of(request(header).as_bytes(), &[], flood.as_bytes()).await;
                assert!(ahead <= 2, "{ahead} steps come first if the others send {flood:?}");
            }
        }
    }

    #[test]
    fn addresses_take_turns_however_many_connections_each_has() {
        let [flood, client] = ["2001:db8::1", "2001:db8:1::1"].map(|it| it.parse().unwrap());
        assert_eq!(network_of(flood), network_of("2001:db8::2".parse().unwrap()));
        let mut queue = Queue::default();
        (0..100).for_each(|id| queue.push(network_of(flood), id, id));
        queue.push(network_of(client), 100, 100);
        queue.remove(network_of(flood), 1);
        assert_eq!([queue.pop(), queue.pop(), queue.pop()], [Some(0), Some(100), Some(2)]);
    }
}
