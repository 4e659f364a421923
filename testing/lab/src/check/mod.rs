//! The conflict rules of Tidemark's CRDTs in Kleene's three-valued logic, for checking answers.
//!
//! A client does not learn a write's timestamp, nor exactly which other writes it had seen. It only
//! learns bounds. So "is this write included?" and "had it seen that one?" are answered with a
//! [`Truth`]: yes, no or maybe. The [`rules`] reject an answer only if no way of deciding the
//! maybes explains it. Where nothing was concurrent, that leaves one right answer.
//!
//! `torture::check` and `bench::check` both use these rules. Each derives the bounds in its own
//! way, and passes them in as [`rules::Evidence`]. Neither the product nor `testing/audit` shares
//! this code.

pub mod rules;
#[cfg(test)]
mod tests;
mod truth;

pub use self::truth::Truth;
