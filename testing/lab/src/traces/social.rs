//! A social graph: nodes, the links that start at each node, and a count of those links.
//!
//! The mix of requests, the Zipf exponents and the sizes are from `config/FBWorkload.properties` in
//! <https://github.com/facebookarchive/linkbench>, which belongs to Armstrong et al., "LinkBench: a
//! database benchmark based on the Facebook social graph", SIGMOD 2013. Chosen here: how many links
//! a node has, that links are of one type, and the length of a page of them.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Pareto;

use super::Model;
use super::format::{Action, Id, Op, Registers, Row};
use super::sample::{hash, popular, text};

const NODE_BYTES: f64 = 128.0;
const LINK_BYTES: f64 = 8.0;

const LINK_READ_EXPONENT: f64 = 0.8;
const LINK_WRITE_EXPONENT: f64 = 0.741;
const NODE_READ_EXPONENT: f64 = 0.625;
const NODE_WRITE_EXPONENT: f64 = 0.606;

/// With these two, a node has about four links on average.
const DEGREE_SHAPE: f64 = 1.2;
const MAX_DEGREE: u64 = 1_000;
/// The node, its count, and its links.
const ROWS_PER_NODE: u64 = 6;
const LINKS_PER_PAGE: usize = 50;

pub struct Social {
    preloaded_nodes: u64,
    added_nodes: u64,
}

impl Social {
    pub fn new(rows: u64) -> Social {
        Social { preloaded_nodes: rows / ROWS_PER_NODE, added_nodes: 0 }
    }

    fn popular_node(&self, exponent: f64, random: &mut SmallRng) -> u64 {
        popular(self.preloaded_nodes, exponent, random)
    }

    /// The preloaded link of `from` with this index. The indexes of a node give distinct links.
    fn preloaded_link(&self, from: u64, index: u64) -> Id {
        let stride = self.preloaded_nodes.div_ceil(MAX_DEGREE);
        link(from, hash(from, index) % stride + index * stride)
    }

    fn any_link(&self, from: u64, random: &mut SmallRng) -> Id {
        self.preloaded_link(from, random.random_range(0..degree(from)))
    }
}

fn degree(node: u64) -> u64 {
    let degrees = Pareto::new(1.0, DEGREE_SHAPE).expect("the shape is positive");
    (SmallRng::seed_from_u64(node).sample(degrees) as u64).min(MAX_DEGREE)
}

fn node(node: u64) -> Id {
    Id { table: "nodes", key: format!("{node:010}") }
}

fn count(node: u64) -> Id {
    Id { table: "counts", key: format!("{node:010}") }
}

fn link(from: u64, to: u64) -> Id {
    Id { table: "links", key: format!("{from:010}/{to:010}") }
}

fn contents(bytes: f64, now: f64, random: &mut SmallRng) -> Registers {
    [("data", text(bytes, random)), ("time", ((now * 1e3) as u64).into())].into()
}

impl Model for Social {
    fn items(&self) -> u64 {
        self.preloaded_nodes
    }

    fn rows(&self, item: u64, random: &mut SmallRng) -> Vec<Row> {
        let links = degree(item);
        let counters = [("links", links)].into();
        let mut rows = vec![
            node(item).row(contents(NODE_BYTES, 0.0, random)),
            Row { id: count(item), registers: Registers::new(), counters },
        ];
        let link = |index| self.preloaded_link(item, index).row(contents(LINK_BYTES, 0.0, random));
        rows.extend((0..links).map(link));
        rows
    }

    fn write(&mut self, now: f64, random: &mut SmallRng) -> Vec<Op> {
        let from = self.popular_node(LINK_WRITE_EXPONENT, random);
        let any_node = random.random_range(0..self.preloaded_nodes);
        // The widths of the ranges are the published shares of all requests, in thousandths.
        match random.random_range(0..310) {
            0..90 => {
                let mut ops = link(from, any_node).set(contents(LINK_BYTES, now, random));
                ops.push(count(from).incr("links", 1));
                ops
            }
            90..120 => vec![self.any_link(from, random).delete(), count(from).incr("links", -1)],
            120..200 => self.any_link(from, random).set(contents(LINK_BYTES, now, random)),
            200..226 => {
                let added = node(self.preloaded_nodes + self.added_nodes);
                self.added_nodes += 1;
                added.set(contents(NODE_BYTES, now, random))
            }
            226..300 => {
                let updated = node(self.popular_node(NODE_WRITE_EXPONENT, random));
                updated.set(contents(NODE_BYTES, now, random))
            }
            _ => vec![node(any_node).delete()],
        }
    }

    fn read(&self, random: &mut SmallRng) -> Action {
        let from = self.popular_node(LINK_READ_EXPONENT, random);
        // As for writes.
        match random.random_range(0..690) {
            0..507 => Action::Scan {
                table: "links",
                prefix: format!("{from:010}/"),
                limit: LINKS_PER_PAGE,
            },
            507..556 => Action::Read(count(from)),
            556..561 => Action::Read(self.any_link(from, random)),
            _ => Action::Read(node(self.popular_node(NODE_READ_EXPONENT, random))),
        }
    }
}
