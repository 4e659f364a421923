//! The trace: what the simulator and the processes log, stamped with virtual time.
//!
//! `INFO` has the faults and the processes' own log messages, `DEBUG` adds the clients' calls and
//! every change to the bucket, and `TRACE` adds every read of it. A simulation has a thread to
//! itself, so its trace is that thread's.

use std::cell::RefCell;
use std::fmt::{Debug, Write};
use std::sync::{Arc, Once};

use tidemark_bucket::ObjectKey;
use tokio::time::Instant;
use tracing::field::Field;
use tracing::span::{Attributes, Id, Record};
use tracing::subscriber::Interest;
use tracing::{Event, Level, Metadata, Subscriber};

thread_local! {
    static TRACE: RefCell<Option<Trace>> = const { RefCell::new(None) };
}

struct Trace {
    level: Level,
    began: Instant,
    /// The process that is running, if any.
    actor: Option<Arc<str>>,
    text: String,
    alarms: u64,
    alarmed_keys: Vec<ObjectKey>,
}

/// Starts this thread's trace.
pub(crate) fn begin(level: Level) {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        tracing::subscriber::set_global_default(TraceSubscriber)
            .expect("nothing else collects the logs");
    });
    let (began, alarmed_keys) = (Instant::now(), Vec::new());
    TRACE.set(Some(Trace {
        level,
        began,
        actor: None,
        text: String::new(),
        alarms: 0,
        alarmed_keys,
    }));
}

/// Ends this thread's trace, and returns it.
pub(crate) fn end() -> String {
    TRACE.take().map(|trace| trace.text).unwrap_or_default()
}

/// Sets the process whose lines come next.
pub(crate) fn set_actor(actor: Option<Arc<str>>) {
    TRACE.with_borrow_mut(|trace| trace.as_mut().map(|trace| trace.actor = actor));
}

/// How many errors the processes have logged for an operator.
pub(crate) fn alarms() -> u64 {
    TRACE.with_borrow(|trace| trace.as_ref().map_or(0, |trace| trace.alarms))
}

/// The objects that the logged errors name.
pub(crate) fn alarmed_keys() -> Vec<ObjectKey> {
    TRACE.with_borrow(|trace| trace.as_ref().map_or(Vec::new(), |it| it.alarmed_keys.clone()))
}

struct TraceSubscriber;

impl Subscriber for TraceSubscriber {
    fn register_callsite(&self, _: &'static Metadata<'static>) -> Interest {
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        TRACE.with_borrow(|trace| trace.as_ref().is_some_and(|it| *metadata.level() <= it.level))
    }

    fn event(&self, event: &Event<'_>) {
        TRACE.with_borrow_mut(|trace| {
            let Some(Trace { began, actor, text, alarms, alarmed_keys, .. }) = trace else {
                return;
            };
            let is_alarm = *event.metadata().level() == Level::ERROR;
            *alarms += u64::from(is_alarm);
            let (at, actor) = (began.elapsed().as_secs_f64(), actor.as_deref().unwrap_or("·"));
            write!(text, "{at:8.3} {actor:12}").ok();
            event.record(&mut |field: &Field, value: &dyn Debug| {
                if is_alarm && field.name() == "key" {
                    alarmed_keys.extend(ObjectKey::parse(&format!("{value:?}")));
                }
                match field.name() {
                    "message" => write!(text, " {value:?}").ok(),
                    name => write!(text, " {name}={value:?}").ok(),
                };
            });
            text.push('\n');
        });
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}
