//! A process that has no file descriptors left. This lowers the limit, so it has a process of its
//! own.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidemark_bucket::Env;

#[tokio::test]
async fn work_is_done_although_its_threads_cannot_be_started() {
    let (env, limit) = (Env::system(1), getrlimit(Resource::Nofile));
    let thread = || async { std::thread::current().name().map(str::to_owned) };
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
    let threads = [env.spawn_urgent(thread()).await, env.spawn_background(thread()).await];
    setrlimit(Resource::Nofile, limit).unwrap();
    assert_eq!(threads, [thread().await, thread().await]);
    assert_eq!(env.spawn_urgent(thread()).await.as_deref(), Some("tidemark-urgent"));
}
