//! The fields of one kind in one row.

use serde::{Deserialize, Serialize};

use crate::causality::Beneath;
use crate::{Text, TideNo};

/// What registers, counters and sets have in common.
pub(crate) trait Field: Default {
    /// Puts `upper` on top of `self`.
    fn join(&mut self, upper: Self, beneath: Beneath);
    /// Forgets what is stable under `tidemark`.
    fn trim(&mut self, tidemark: TideNo, bottom: bool);
    /// Whether it holds nothing, not even metadata.
    fn is_empty(&self) -> bool;
    /// Whether a read shows it.
    fn exists(&self) -> bool;
    /// Whether it holds a value and nothing else.
    fn is_bare(&self) -> bool;
    /// Roughly the heap memory it holds.
    fn heap_size(&self) -> usize;
}

/// Fields sorted by name. A row has few, so a vector beats a tree in both time and space.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fields<F>(Vec<(Text, F)>);

impl<F: Field> Fields<F> {
    pub fn one(name: &Text, field: F) -> Self {
        Self(vec![(name.clone(), field)])
    }

    /// `fields` must come in order of name.
    pub fn sorted(fields: impl Iterator<Item = (Text, F)>) -> Self {
        Self(fields.filter(|(_, field)| !field.is_empty()).collect())
    }

    pub fn join(&mut self, upper: Self, beneath: Beneath) {
        for (name, upper) in upper.0 {
            let at = self.0.binary_search_by(|(other, _)| other.cmp(&name)).unwrap_or_else(|at| {
                self.0.insert(at, (name, F::default()));
                at
            });
            self.0[at].1.join(upper, beneath);
            if self.0[at].1.is_empty() {
                self.0.remove(at);
            }
        }
    }

    pub fn trim(&mut self, tidemark: TideNo, bottom: bool) {
        self.0.retain_mut(|(_, field)| {
            field.trim(tidemark, bottom);
            !field.is_empty()
        });
    }

    /// The fields that a read shows, as `show` renders them.
    pub fn shown<T>(&self, show: fn(&F) -> Option<T>) -> impl Iterator<Item = (Text, T)> {
        self.0.iter().filter_map(move |(name, field)| Some((name.clone(), show(field)?)))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn any_exists(&self) -> bool {
        self.0.iter().any(|(_, field)| field.exists())
    }

    pub fn are_bare(&self) -> bool {
        self.0.iter().all(|(_, field)| field.is_bare())
    }

    pub fn heap_size(&self) -> usize {
        let held = self.0.iter().map(|(name, field)| name.len() + field.heap_size());
        self.0.capacity() * size_of::<(Text, F)>() + held.sum::<usize>()
    }
}
