//! The fields of one kind in one row.

use serde::{Deserialize, Serialize};

use crate::causality::Beneath;
use crate::sorted::SortedList;
use crate::{Text, TideNo};

/// What registers, counters and sets have in common.
pub(crate) trait Field: Clone + Default {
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

/// Fields sorted by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fields<F: Clone>(SortedList<(Text, F)>);

impl<F: Field> Fields<F> {
    /// `fields` must come in order of name.
    pub fn sorted(fields: impl Iterator<Item = (Text, F)>) -> Self {
        Self(SortedList::from_sorted(fields.filter(|(_, field)| !field.is_empty()).collect()))
    }

    pub fn join(&mut self, upper: Self, beneath: Beneath) {
        if !self.is_empty() {
            return upper.0.consume(&mut |(name, upper)| {
                self.update(&name, |field| field.join(upper, beneath));
            });
        }
        // Every cold read starts with this case, which needs no search and no allocation.
        *self = upper;
        self.0.retain_mut(&mut |(_, field)| {
            let upper = std::mem::take(field);
            field.join(upper, beneath);
            !field.is_empty()
        });
    }

    pub fn get(&self, name: &Text) -> Option<&F> {
        self.0.first_from(name).filter(|(found, _)| found == name).map(|(_, field)| field)
    }

    /// Changes the field `name`, which is empty at first if there is none.
    pub fn update(&mut self, name: &Text, change: impl FnOnce(&mut F)) {
        if let Some((_, field)) = self.0.get_mut(name) {
            change(field);
            if field.is_empty() {
                self.0.remove(name);
            }
        } else {
            let mut field = F::default();
            change(&mut field);
            if !field.is_empty() {
                self.0.insert((name.clone(), field));
            }
        }
    }

    pub fn trim(&mut self, tidemark: TideNo, bottom: bool) {
        self.0.retain_mut(&mut |(_, field)| {
            field.trim(tidemark, bottom);
            !field.is_empty()
        });
    }

    /// The fields that a read shows, as `show` renders them.
    pub fn shown<T>(&self, show: fn(&F) -> Option<T>) -> impl Iterator<Item = (Text, T)> {
        self.0.iter().filter_map(move |(name, field)| Some((name.clone(), show(field)?)))
    }

    /// The fields in order of name.
    pub fn into_sorted(self) -> impl Iterator<Item = (Text, F)> {
        self.0.into_vec().into_iter()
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
        self.0.heap_size() + held.sum::<usize>()
    }
}
