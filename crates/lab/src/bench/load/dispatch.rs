//! Sending each request when it is due, on the right session.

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

/// Offers generated traffic. Each request takes the session that has rested longest at its
/// replica, or a new one, so a slow answer never holds a later request back. `sessions` says how
/// many each replica starts with.
pub async fn generated(
    load: Arc<Load>,
    sessions: Vec<(usize, usize)>,
    requests: Requests,
) -> Tally {
    let mut resting: Vec<_> = load.fleet.replicas.iter().map(|_| VecDeque::new()).collect();
    for (replica, sessions) in sessions {
        resting[replica].resize_with(sessions, Session::default);
    }
    let resting = Rc::new(RefCell::new(resting));
    let client = Rc::new(Client::new(load));
    for (request, previous) in requests {
        wait_until_due(&client, &request).await;
        let session = {
            let pool = &mut resting.borrow_mut()[previous];
            // A failover strikes at any moment, also just after a session's write.
            let is_failover = previous != request.replica && !pool.is_empty();
            pool.remove(if is_failover { rand::random_range(0..pool.len()) } else { 0 })
        };
        let (client, resting) = (client.clone(), resting.clone());
        spawn_local(async move {
            let mut session = session.unwrap_or_default();
            client.perform(&mut session, &request, request.due).await;
            resting.borrow_mut()[request.replica].push_back(session);
        });
    }
    let tally = finish(client).await;
    Tally { sessions: resting.borrow().iter().map(|pool| pool.len() as u64).sum(), ..tally }
}

/// A session of a trace.
#[derive(Default)]
struct Script {
    /// Absent while one of its requests is in flight.
    resting: Option<Player>,
    waiting: VecDeque<Request>,
}

#[derive(Default)]
struct Player {
    session: Session,
    last_due: Micros,
    last_answered: Micros,
}

impl Player {
    async fn play(&mut self, client: &Rc<Client>, request: Request) {
        let follows_on = request.due < self.last_due + BACK_TO_BACK;
        let start = if follows_on { request.due.max(self.last_answered) } else { request.due };
        self.last_due = request.due;
        self.last_answered = client.perform(&mut self.session, &request, start).await;
    }
}

/// Replays this thread's sessions of a trace. Each sends its requests in order, one at a time.
pub async fn replayed(load: Arc<Load>, mut requests: UnboundedReceiver<(u64, Request)>) -> Tally {
    let scripts = Rc::new(RefCell::new(BTreeMap::<u64, Script>::new()));
    let client = Rc::new(Client::new(load));
    while let Some((id, request)) = requests.recv().await {
        wait_until_due(&client, &request).await;
        let mut all = scripts.borrow_mut();
        let fresh = || Script { resting: Some(Player::default()), ..Script::default() };
        let script = all.entry(id).or_insert_with(fresh);
        script.waiting.push_back(request);
        let Some(mut player) = script.resting.take() else { continue };
        let (client, scripts) = (client.clone(), scripts.clone());
        spawn_local(async move {
            let next = || scripts.borrow_mut().get_mut(&id)?.waiting.pop_front();
            while let Some(request) = next() {
                player.play(&client, request).await;
            }
            scripts.borrow_mut().insert(id, Script { resting: Some(player), ..Script::default() });
        });
    }
    let tally = finish(client).await;
    Tally { sessions: scripts.borrow().len() as u64, ..tally }
}

async fn wait_until_due(client: &Client, request: &Request) {
    let Load { clock, measured, .. } = &*client.load;
    clock.sleep_until(request.due).await;
    // A thread that has fallen behind must not start requests faster than it can see them through.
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
