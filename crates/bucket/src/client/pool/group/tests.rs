//! A group against a model of a store in which every request takes one tick.

use http::StatusCode;

use super::*;

const TICK: Duration = Duration::from_millis(250);

struct Model {
    group: Group<(), ()>,
    store: StoreEstimates,
    now: Instant,
    request_limit: u32,
    opened: usize,
    /// Requests that found no warm connection.
    delayed: usize,
}

impl Model {
    fn new(request_limit: u32) -> Self {
        let (mut group, mut store) = (Group::new(PoolClass::Tide), StoreEstimates::new());
        group.activate();
        store.timed_read(TICK, true);
        Self { group, store, now: Instant::now(), request_limit, opened: 0, delayed: 0 }
    }

    /// Sends `requests` at once in each tick.
    fn run(&mut self, ticks: usize, requests: usize) {
        for _ in 0..ticks {
            let mut busy = Vec::new();
            for _ in 0..requests {
                busy.push(self.take());
            }
            self.now += TICK;
            let (store, now) = (&mut self.store, self.now);
            for Taken { mut conn_state, ticket, .. } in busy {
                (conn_state.requests, conn_state.idle_since) = (conn_state.requests + 1, now);
                let is_last = conn_state.requests == self.request_limit;
                store.answered(StatusCode::OK, conn_state.requests, is_last);
                self.group.release(ticket, (!is_last).then_some(((), conn_state)));
            }
            self.group.retain_idle(|(), conn_state| !conn_state.is_expired(store, now));
            let spares = self.group.tick(TICK, store, now, |()| false);
            self.open(spares);
        }
    }

    fn take(&mut self) -> Taken<()> {
        self.group.take(Need::default(), &self.store, self.now).unwrap_or_else(|| {
            self.delayed += 1;
            self.group.wait((), Need::default(), self.now);
            let dials = self.group.dials_for_waiters(&self.store);
            self.open(dials);
            self.group.serve_waiter(&self.store, self.now, |()| false).unwrap().1
        })
    }

    fn open(&mut self, count: usize) {
        self.opened += count;
        (0..count)
            .for_each(|_| self.group.dial_succeeded((), ConnectionState::new(self.now, self.now)));
    }

    fn queue(&mut self, requests: usize) -> usize {
        (0..requests).for_each(|_| self.group.wait((), Need::default(), self.now + TICK));
        self.group.dials_for_waiters(&self.store)
    }
}

#[test]
fn no_request_of_a_steady_stream_waits_whatever_the_limit() {
    for (limit, requests) in [(100, 1), (100, 8), (100, 500), (40, 8), (1000, 8)] {
        let mut model = Model::new(limit);
        model.run(1100, requests);
        (model.delayed, model.opened) = (0, 0);
        model.run(4000, requests);
        assert_eq!(model.delayed, 0, "{limit} {requests}");
        let needed = 4000 * requests / limit as usize;
        assert!(model.opened <= needed * 11 / 10 + 12, "{} for {needed}", model.opened);
    }
}

#[test]
fn a_burst_leaves_only_the_spares_behind_and_they_stay_ready() {
    let mut model = Model::new(100);
    model.run(2, 200);
    model.run(600, 0);
    model.delayed = 0;
    for silence in 60..100 {
        model.run(silence, 0);
        // The rate for which a quiet class stays ready needs 15 connections at this distance.
        assert!(model.group.idle.len() <= 3 * 15);
        model.run(1, 12);
    }
    assert_eq!(model.delayed, 0);
}

#[test]
fn only_a_healthy_store_gets_a_burst_of_connections() {
    assert_eq!(Model::new(100).queue(1000), 1000);
    assert_eq!(Model::new(100).queue(4000), 4000, "a takeover of 1,000 logs");
    let faults: [fn(&mut StoreEstimates); 3] = [
        |store| store.answered(StatusCode::SERVICE_UNAVAILABLE, 1, false),
        |store| store.timed_read(8 * TICK, true),
        |store| (store.sent(), store.tick()).0,
    ];
    for (fault, dials) in faults.into_iter().zip([32, 32, 2]) {
        let mut model = Model::new(100);
        fault(&mut model.store);
        assert!(model.store.is_healthy(), "one incident is normal");
        (0..10).for_each(|_| fault(&mut model.store));
        assert_eq!(model.queue(1000), dials);
    }
}

/// Requests go on arriving at 200 a second while the store takes 2 s over each, or answers none.
#[test]
fn a_store_that_stays_slow_or_silent_gets_few_new_connections() {
    for latency_ticks in [8, 240] {
        let mut model = Model::new(1000);
        model.run(40, 50);
        let (mut busy, mut opened) = (VecDeque::<(usize, Taken<()>)>::new(), Vec::new());
        for tick in 0..80 {
            while let Some((_, taken)) = busy.pop_front_if(|(end, _)| *end <= tick) {
                let Taken { conn_state, ticket, .. } = taken;
                model.store.answered(StatusCode::OK, 1, false);
                model.store.timed_read(TICK * latency_ticks as u32, true);
                model.group.budget.answered(false);
                model.group.release(
                    ticket,
                    Some(((), ConnectionState { idle_since: model.now, ..conn_state })),
                );
            }
            let dials = model.queue(50);
            model.open(dials);
            model.now += TICK;
            while let Some(((), taken)) =
                model.group.serve_waiter(&model.store, model.now, |()| false)
            {
                model.store.sent();
                busy.push_back((tick + latency_ticks, taken));
            }
            model.store.tick();
            let spares = model.group.tick(TICK, &model.store, model.now, |()| false);
            model.open(spares);
            opened.push(model.opened);
        }
        // Until the pool can know, after 1.5 s, each request gets a connection.
        assert!(opened[7] <= 340, "{opened:?}");
        assert!(opened[7..].windows(5).all(|second| second[4] - second[0] <= 13), "{opened:?}");
    }
}

#[test]
fn a_request_takes_a_freed_connection_before_a_cold_one_until_its_deadline() {
    let mut model = Model::new(100);
    model.run(20, 2);
    let busy = Vec::from_iter((0..model.group.idle.len()).map(|_| model.take()));
    let dials = model.queue(2);
    model.open(dials);
    let serve = |model: &mut Model| {
        let served = model.group.serve_waiter(&model.store, model.now, |()| false);
        served.map(|((), taken)| taken.conn_state.requests)
    };
    assert_eq!(serve(&mut model), None);
    model.group.release(busy[0].ticket, Some(((), busy[0].conn_state)));
    assert!(serve(&mut model) > Some(0));
    assert_eq!(serve(&mut model), None);
    model.now += TICK;
    assert_eq!(serve(&mut model), Some(0));
}

#[test]
fn a_large_answer_gets_the_widest_connection() {
    let mut model = Model::new(100);
    model.run(4, 0);
    model.group.idle[1].1.received(60_000);
    model.group.idle[1].1.idle_since = model.now;
    let need = Need { window: 1 << 20, wait_for_window: false, ..Need::default() };
    assert_eq!(model.group.take(need, &model.store, model.now).unwrap().conn_state.window, 57_920);
}

#[test]
fn round_robin_keeps_the_windows_of_spare_connections_large() {
    let mut model = Model::new(1000);
    let need = Need { window: 75_000, wait_for_window: true, ..Need::default() };
    let mut busy = Vec::<(Instant, Taken<()>)>::new();
    // Ten of the 14 connections are busy, except when a tide is asked for twice, once a second.
    for number in 0..400 {
        if number < 14 {
            let conn_state = ConnectionState {
                requests: 1,
                window: 120_000,
                ..ConnectionState::new(model.now, model.now)
            };
            model.group.idle.push_back(((), conn_state));
        }
        for (_, Taken { conn_state, ticket, .. }) in
            busy.extract_if(.., |(end, _)| *end <= model.now)
        {
            model.group.release(
                ticket,
                Some(((), ConnectionState { idle_since: model.now, ..conn_state })),
            );
        }
        for _ in 0..if number % 40 == 39 { 2 } else { 1 } {
            let taken = model.group.take(need, &model.store, model.now);
            busy.push((model.now + TICK, taken.expect("a wide connection is idle")));
        }
        model.now += TICK / 10;
    }
}

#[test]
fn a_window_is_not_counted_on_after_a_silence() {
    let mut model = Model::new(100);
    model.run(4, 0);
    let conn_state = ConnectionState {
        requests: 1,
        window: 120_000,
        ..ConnectionState::new(model.now, model.now)
    };
    model.group.idle.push_back(((), conn_state));
    let need = Need { window: 75_000, wait_for_window: true, ..Need::default() };
    assert!(model.group.choose(need, &model.store, model.now).unwrap().1);
    assert!(!model.group.choose(need, &model.store, model.now + TICK).unwrap().1);
}

#[test]
fn a_request_waits_for_a_connection_that_reads_a_range_and_not_for_an_upload() {
    for (answer_size, dials) in [(8_000, 10), (0, 30)] {
        let mut model = Model::new(100);
        model.group = Group::new(PoolClass::Other);
        let need = Need { window: answer_size, wait_for_window: false, ..Need::default() };
        for _ in 0..20 {
            let conn_state =
                ConnectionState { requests: 1, ..ConnectionState::new(model.now, model.now) };
            model.group.idle.push_back(((), conn_state));
            model.group.take(need, &model.store, model.now).unwrap();
        }
        assert_eq!(model.queue(30), dials);
    }
}

#[test]
fn a_request_does_not_wait_for_the_download_of_a_whole_file() {
    let mut model = Model::new(100);
    model.group = Group::new(PoolClass::Other);
    let conn_state = ConnectionState { requests: 1, ..ConnectionState::new(model.now, model.now) };
    model.group.idle.push_back(((), conn_state));
    let need = Need { window: 32 << 20, wait_for_window: false, ..Need::default() };
    model.group.take(need, &model.store, model.now).unwrap();
    assert_eq!(model.queue(1), 1);
}

/// Gives `group` one new connection, and returns the waiter that gets it.
fn serve<W>(group: &mut Group<(), W>, store: &StoreEstimates, now: Instant) -> W {
    group.idle.push_back(((), ConnectionState { requests: 1, ..ConnectionState::new(now, now) }));
    group.serve_waiter(store, now, |_| false).unwrap().0
}

#[test]
fn slow_reads_do_not_keep_writes_waiting_nor_slow_writes_reads() {
    for is_write in [false, true] {
        let (mut group, store) = (Group::new(PoolClass::Tide), StoreEstimates::new());
        let now = Instant::now();
        (0..20).for_each(|_| group.wait("slow", Need { is_write, ..Need::default() }, now));
        (0..10).for_each(|_| assert_eq!(serve(&mut group, &store, now), "slow"));
        group.wait("other", Need { is_write: !is_write, ..Need::default() }, now);
        assert_eq!(serve(&mut group, &store, now), "other");
    }
}

#[test]
fn the_oldest_read_goes_first_unless_it_would_time_out() {
    for (latency_ms, waited_ms, first) in [(300, 3_000, 0), (2_500, 1_000, 0), (2_500, 2_000, 1)] {
        let (mut group, mut store) = (Group::new(PoolClass::Tide), StoreEstimates::new());
        store.timed_read(Duration::from_millis(latency_ms), true);
        let began = Instant::now();
        let now = began + Duration::from_millis(waited_ms);
        group.wait(0, Need::default(), began);
        group.wait(1, Need::default(), now);
        assert_eq!(serve(&mut group, &store, now), first, "{latency_ms} {waited_ms}");
    }
}

#[test]
fn an_upload_takes_a_wide_connection_and_a_spare_one_widens_another() {
    let (mut group, mut store) = (Group::<_, ()>::new(PoolClass::Tide), StoreEstimates::new());
    store.timed_read(Duration::from_millis(200), true);
    let now = Instant::now();
    for (name, sent) in [("wide", 400_000), ("half", 20_000), ("new", 0)] {
        let mut conn_state = ConnectionState { requests: 1, ..ConnectionState::new(now, now) };
        conn_state.sent(sent);
        group.idle.push_back((name, conn_state));
    }
    let need = |is_spare| Need { upload: 84_000, is_write: true, is_spare, ..Need::default() };
    let taken =
        [true, false, false].map(|it| group.take(need(it), &store, now).unwrap().connection);
    assert_eq!(taken, ["half", "wide", "new"]);
}
