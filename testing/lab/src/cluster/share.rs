//! Which nodes a machine hosts, when a cluster is spread over several.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Node, Region};

/// One of `count` parts of a cluster, counted from 0. It is written like `0/3`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// Which part this is.
    pub index: usize,
    /// How many parts there are.
    pub count: usize,
}

impl Default for Share {
    /// The whole cluster.
    fn default() -> Share {
        Share { index: 0, count: 1 }
    }
}

impl Share {
    /// Whether this is the share that does what is needed only once, such as the import.
    pub fn is_first(self) -> bool {
        self.index == 0
    }

    /// Numbered things, such as replicas, go to the shares in turn.
    pub fn has(self, number: usize) -> bool {
        number % self.count == self.index
    }

    /// Whether this share runs the node. If the count is a multiple of three, all nodes of a share
    /// are in one region.
    pub fn hosts(self, node: Node) -> bool {
        match node {
            Node::Store | Node::Mirror(_) => self.is_first(),
            Node::Compactor(index) => self.has(index * Region::ALL.len()),
            Node::Replica(index) => self.has(index),
        }
    }
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Share> {
        let (index, count) = text.split_once('/').context("a share looks like 0/3")?;
        let share = Share { index: index.parse()?, count: count.parse()? };
        ensure!(share.index < share.count, "shares are counted from 0: the last of three is 2/3");
        Ok(share)
    }
}

impl fmt::Display for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}
