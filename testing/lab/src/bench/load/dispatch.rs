//! Open-loop dispatch: sends each request when it is due, on the right session.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::spawn_local;

use super::client::Client;
use super::session::Session;
use super::{Load, Tally};
use crate::bench::clock::{MILLISECOND, Micros};
use crate::bench::workload::Request;
use crate::bench::workload::extra::Requests;

/// A trace that leaves less than this between a session's requests means them to follow each other.
const BACK_TO_BACK: Micros = 100 * MILLISECOND;

/// A thread runs some 60 tasks in each turn, and a request needs two or three of those runs.
const STARTS_PER_TURN: u32 = 12;

/// Offers generated traffic. Each request takes the session that has been idle longest at its
/// replica, or a new one, so a slow answer never holds a later request back. `sessions` says how
/// many each replica starts with.
pub async fn generated(
    load: Arc<Load>,
    sessions: Vec<(usize, usize)>,
    requests: Requests,
) -> Tally {
    let mut idle: Vec<_> = load.fleet.replicas.iter().map(|_| VecDeque::new()).collect();
    for (replica, sessions) in sessions {
        idle[replica].resize_with(sessions, Session::default);
    }
    let idle = Rc::new(RefCell::new(idle));
    let client = Rc::new(Client::new(load));
    for (request, previous) in requests {
        wait_until_due(&client, &request).await;
        let session = {
            let pool = &mut idle.borrow_mut()[previous];
            // A failover can happen at any moment, also just after a session's write.
            let is_failover = previous != request.replica && !pool.is_empty();
            pool.remove(if is_failover { rand::random_range(0..pool.len()) } else { 0 })
        };
        let (client, idle) = (client.clone(), idle.clone());
        spawn_local(async move {
            let mut session = session.unwrap_or_default();
            client.perform(&mut session, &request, request.due).await;
            idle.borrow_mut()[request.replica].push_back(session);
        });
    }
    let tally = finish(client).await;
    Tally { sessions: idle.borrow().iter().map(|pool| pool.len() as u64).sum(), ..tally }
}

/// A session of a trace, and its requests that are due but not yet sent.
#[derive(Default)]
struct SessionQueue {
    /// Absent while one of the session's requests is in flight.
    idle: Option<TraceSession>,
    waiting: VecDeque<Request>,
}

#[derive(Default)]
struct TraceSession {
    session: Session,
    last_due: Micros,
    last_answered: Micros,
}

impl TraceSession {
    async fn perform(&mut self, client: &Rc<Client>, request: Request) {
        let follows_on = request.due < self.last_due + BACK_TO_BACK;
        let start = if follows_on { request.due.max(self.last_answered) } else { request.due };
        self.last_due = request.due;
        self.last_answered = client.perform(&mut self.session, &request, start).await;
    }
}

/// Replays this thread's sessions of a trace. Each sends its requests in order, one at a time.
pub async fn replayed(load: Arc<Load>, mut requests: UnboundedReceiver<(u64, Request)>) -> Tally {
    let queues = Rc::new(RefCell::new(BTreeMap::<u64, SessionQueue>::new()));
    let client = Rc::new(Client::new(load));
    while let Some((id, request)) = requests.recv().await {
        wait_until_due(&client, &request).await;
        let mut all = queues.borrow_mut();
        let fresh =
            || SessionQueue { idle: Some(TraceSession::default()), ..SessionQueue::default() };
        let queue = all.entry(id).or_insert_with(fresh);
        queue.waiting.push_back(request);
        let Some(mut session) = queue.idle.take() else { continue };
        let (client, queues) = (client.clone(), queues.clone());
        spawn_local(async move {
            let next = || queues.borrow_mut().get_mut(&id)?.waiting.pop_front();
            while let Some(request) = next() {
                session.perform(&client, request).await;
            }
            queues
                .borrow_mut()
                .insert(id, SessionQueue { idle: Some(session), ..SessionQueue::default() });
        });
    }
    let tally = finish(client).await;
    Tally { sessions: queues.borrow().len() as u64, ..tally }
}

async fn wait_until_due(client: &Client, request: &Request) {
    let Load { clock, measured, .. } = &*client.load;
    clock.sleep_until(request.due).await;
    // A thread that has fallen behind must not start requests faster than it can complete them.
    if rand::random_ratio(1, STARTS_PER_TURN) {
        tokio::task::yield_now().await;
    }
    if measured.contains(&request.due) {
        client.tally.borrow_mut().latencies.lag.record(clock.now().saturating_sub(request.due));
    }
}

/// Waits for the requests in flight, each of which holds the client.
async fn finish(client: Rc<Client>) -> Tally {
    while Rc::strong_count(&client) > 1 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    Tally { connection_waits: client.pool.waits.take(), ..client.tally.take() }
}
