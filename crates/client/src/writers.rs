//! Sending writes to a few replicas, which is cheaper than having every replica push its own.
//!
//! Writes then have a [`Fleet`] of their own, so they fail over and keep their keys by the usual
//! rules. The session's token makes a later read wait until its replica has the write.

use rand::seq::SliceRandom;

use crate::fleet::{Fleet, base_url};
use crate::{Error, Options};

/// The fleet for writes, if `options` name any writers. `replicas` are base URLs.
pub(crate) fn fleet_for(replicas: &[String], options: &Options) -> Result<Option<Fleet>, Error> {
    if options.writers.is_empty() {
        return Ok(None);
    }
    let writers = options.writers.iter().map(|url| base_url(url)).collect::<Result<_, _>>()?;
    let options = Options { writers: Vec::new(), ..options.clone() };
    Fleet::new(in_order_of_use(writers, replicas), options).map(Some)
}

/// The writers in a random order, which spreads the clients over them, and then the other replicas.
fn in_order_of_use(mut writers: Vec<String>, replicas: &[String]) -> Vec<String> {
    writers.shuffle(&mut rand::rng());
    let others = Vec::from_iter(replicas.iter().filter(|it| !writers.contains(it)).cloned());
    [writers, others].concat()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn clients_are_spread_over_the_writers_and_end_with_their_other_replicas() {
        let order = |_| in_order_of_use(vec!["a".into(), "b".into()], &["c".into(), "a".into()]);
        let orders = BTreeSet::from_iter((0..100).map(order).map(|it| it.concat()));
        assert_eq!(Vec::from_iter(orders), ["abc", "bac"]);
    }
}
