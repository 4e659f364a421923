//! The rules that choose a connection's thread: first fit, with hysteresis. No I/O.
//!
//! A thread's *load* is the part of a core that it has used. Time in which it waits for a core does
//! not count, since more threads would only add work to a machine that is full.

/// The thread that accepts connections, and runs all the process's other tasks.
pub const MAIN: usize = 0;
/// Connections leave the main thread once it has had this load for [`BUSY_SAMPLES`] samples in a row.
const BUSY_LOAD: f32 = 0.4;
const BUSY_SAMPLES: u8 = 5;
/// They return once all threads together have had less than this on average.
const CALM_LOAD: f32 = 0.25;
/// A serving thread with a higher load passes connections on. Its queue grows steeply from here.
const FULL_LOAD: f32 = 0.8;
/// The load that is assumed while requests queue. The true one is unknown, and the thread may get
/// only part of a core, as when the host of a virtual machine is busy.
const QUEUED_LOAD: f32 = 1.5;
/// With a lower load, a queue comes from a stall, and not from the requests.
const MIN_LOAD_FOR_QUEUE: f32 = 0.2;
/// If a thread waits for a core for more of its time, a queue comes from the machine being full. More
/// threads would then lose their cores while they hold a lock, and stop each other.
const MAX_CORE_WAIT: f32 = 0.2;
/// Two serving threads that together have had less than this on average are merged.
const MERGED_LOAD: f32 = 0.6;
/// When all threads are full, a connection moves only if that lowers the higher load by this much.
const MIN_GAIN: f32 = 0.1;
/// After such a queue, no thread is given up for this many samples, since that may cause the next.
const SAMPLES_AFTER_QUEUE: u16 = 300;
/// The weight of a new sample in a thread's average.
const SAMPLE_WEIGHT: f32 = 1.0 / 32.0;

/// Parts of a thread's time since its last sample.
pub struct Sample {
    pub load: f32,
    /// Its wait for a core, if requests have been queueing for the thread.
    pub core_wait_with_queue: Option<f32>,
}

pub struct Placement {
    /// Of the main thread, and of each serving thread that may be used, even if it has not started.
    loads: Vec<Load>,
    busy_samples: u8,
    /// What is left of [`SAMPLES_AFTER_QUEUE`].
    held_samples: u16,
    /// Whether connections belong on the serving threads.
    is_spread: bool,
}

#[derive(Clone, Copy, Default)]
struct Load {
    /// The last sample, corrected for the connections that have moved since.
    last: f32,
    average: f32,
}

impl Placement {
    pub fn new(serving_threads: usize) -> Self {
        let loads = vec![Load::default(); 1 + serving_threads];
        Self { loads, busy_samples: 0, held_samples: 0, is_spread: false }
    }

    /// Uses no thread from `number` on, none of which has started.
    pub fn give_up_from(&mut self, number: usize) {
        self.loads.truncate(number);
    }

    pub fn record(&mut self, thread: usize, Sample { load, core_wait_with_queue }: Sample) {
        let needs_help = core_wait_with_queue.is_some_and(|wait| wait <= MAX_CORE_WAIT)
            && load >= MIN_LOAD_FOR_QUEUE;
        let sample = if needs_help { QUEUED_LOAD } else { load };
        if needs_help {
            self.held_samples = SAMPLES_AFTER_QUEUE;
        }
        let Load { last, average } = &mut self.loads[thread];
        (*last, *average) = (sample, *average + (sample - *average) * SAMPLE_WEIGHT);
        if thread != MAIN {
            return;
        }
        self.held_samples = self.held_samples.saturating_sub(1);
        self.busy_samples =
            if sample > BUSY_LOAD { self.busy_samples.saturating_add(1) } else { 0 };
        if self.busy_samples >= BUSY_SAMPLES {
            (self.is_spread, *average) = (true, average.max(sample));
        } else if self.held_samples == 0
            && self.loads.iter().map(|it| it.average).sum::<f32>() < CALM_LOAD
        {
            self.is_spread = false;
        }
    }

    /// The thread for a connection that causes this `part` of the load of the thread `from`.
    pub fn place(&mut self, from: usize, part: f32) -> usize {
        let moved = self.loads[from].last * part;
        let to = if self.is_spread { self.choose(from, moved).unwrap_or(from) } else { MAIN };
        // The next connections must find less room there, or all would choose the same thread.
        self.loads[to].last += moved;
        self.loads[from].last -= moved;
        if to > from && from != MAIN {
            // Otherwise the two would be merged again at once, since the averages lag.
            self.loads[to].average = self.loads[to].average.max(MERGED_LOAD + MIN_GAIN);
        }
        to
    }

    fn choose(&self, from: usize, moved: f32) -> Option<usize> {
        let (here, serving) = (self.loads[from], MAIN + 1..self.loads.len());
        let load_after = |thread: usize| self.loads[thread].last + moved;
        let has_room = |&thread: &usize| load_after(thread) <= FULL_LOAD;
        if from != MAIN && here.last <= FULL_LOAD {
            let is_light =
                |&thread: &usize| self.loads[thread].average + here.average < MERGED_LOAD;
            return (MAIN + 1..from)
                .filter(is_light)
                .find(has_room)
                .filter(|_| self.held_samples == 0);
        }
        serving.clone().find(has_room).or_else(|| {
            let least = serving.min_by(|&a, &b| load_after(a).total_cmp(&load_after(b)))?;
            let helps = load_after(least) < (here.last - MIN_GAIN).min(1.0);
            (from == MAIN || helps).then_some(least)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Connections on threads that each have a core.
    struct Model {
        placement: Placement,
        /// The thread of each connection.
        threads: Vec<usize>,
        /// The load of the main thread's other tasks.
        own_work: f32,
        /// The most of a core that a thread gets.
        core: f32,
        core_wait: f32,
    }

    impl Model {
        fn new(serving_threads: usize, connections: usize) -> Self {
            let placement = Placement::new(serving_threads);
            Self {
                placement,
                threads: vec![MAIN; connections],
                own_work: 0.05,
                core: 1.0,
                core_wait: 0.0,
            }
        }

        /// Takes `samples` while the connections together need `cores`. Returns how many moves they made.
        fn run(&mut self, samples: usize, cores: f32) -> usize {
            let (each, mut moves) = (cores / self.threads.len() as f32, 0);
            for _ in 0..samples {
                let counts = self.counts();
                for (thread, count) in counts.iter().enumerate() {
                    let own_work = if thread == MAIN { self.own_work } else { 0.0 };
                    let wanted = own_work + each * *count as f32;
                    let core_wait_with_queue = (wanted > self.core).then_some(self.core_wait);
                    let load = wanted.min(self.core);
                    self.placement.record(thread, Sample { load, core_wait_with_queue });
                }
                for thread in &mut self.threads {
                    let to = self.placement.place(*thread, 1.0 / counts[*thread] as f32);
                    moves += usize::from(std::mem::replace(thread, to) != to);
                }
            }
            moves
        }

        fn counts(&self) -> Vec<usize> {
            let count = |thread| self.threads.iter().filter(|&&it| it == thread).count();
            (0..self.placement.loads.len()).map(count).collect()
        }

        fn used(&self) -> Vec<bool> {
            self.counts().into_iter().map(|count| count > 0).collect()
        }
    }

    #[test]
    fn a_light_load_with_short_bursts_stays_on_the_main_thread() {
        let mut model = Model::new(4, 20);
        for _ in 0..100 {
            assert_eq!(model.run(20, 0.2) + model.run(4, 3.0), 0);
        }
    }

    #[test]
    fn a_load_takes_the_threads_that_it_needs_within_a_second_and_gives_them_back() {
        for connections in [24, 1000] {
            let mut model = Model::new(4, connections);
            for (samples, cores, threads) in [(5, 0.45, 1), (7, 1.5, 2), (7, 3.6, 4), (400, 0.3, 1)]
            {
                model.run(samples, cores);
                let expected = Vec::from_iter((0..5).map(|it| (1..=threads).contains(&it)));
                assert_eq!(model.used(), expected, "for {cores} cores");
                let most = model.counts().into_iter().max().unwrap();
                assert!(cores * (most as f32) < connections as f32, "{:?}", model.counts());
            }
            model.run(100, 0.1);
            assert_eq!(model.counts()[MAIN], connections);
        }
    }

    #[test]
    fn under_a_steady_load_connections_stop_moving() {
        for connections in [1, 2, 3, 7, 100] {
            for cores in [0.1, 0.25, 0.31, 0.5, 0.65, 1.0, 1.3, 2.5, 3.5, 20.0] {
                let mut model = Model::new(4, connections);
                model.run(1000, cores);
                assert_eq!(model.run(300, cores), 0, "{connections} connections, {cores} cores");
            }
        }
    }

    #[test]
    fn connections_leave_a_main_thread_that_its_own_work_keeps_busy() {
        let mut model = Model { own_work: 0.9, ..Model::new(4, 10) };
        assert_eq!(model.run(1000, 0.01), 10);
        assert_eq!(model.counts(), [0, 10, 0, 0, 0]);
    }

    #[test]
    fn slow_cores_get_more_threads_and_a_full_machine_gets_none() {
        let mut slow = Model { core: 0.3, ..Model::new(4, 20) };
        slow.run(12, 0.5);
        assert!(slow.counts().iter().all(|&count| count <= 12), "{:?}", slow.counts());
        assert_eq!(slow.run(200, 0.5), 0);
        assert_eq!(Model { core: 0.3, core_wait: 0.7, ..Model::new(4, 20) }.run(100, 0.5), 0);
    }

    #[test]
    fn without_serving_threads_nothing_moves() {
        assert_eq!(Model::new(0, 10).run(100, 5.0), 0);
    }
}
