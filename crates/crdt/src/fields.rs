//! A map from names to CRDTs of one type: a row's registers, its counters or its sets.

use serde::{Deserialize, Serialize};

use crate::causality::LowerLayer;
use crate::sorted::SortedList;
use crate::{Text, TideNo};

/// What registers, counters and sets have in common.
pub(crate) trait Field: Clone + Default {
    /// Joins the newer delta `upper` onto `self`, which is in the layer `lower`.
    fn join(&mut self, upper: Self, lower: LowerLayer);
    /// Drops the metadata of operations that are causally stable at `tidemark`.
    fn drop_stable_metadata(&mut self, tidemark: TideNo, is_bottom: bool);
    /// Whether the field holds nothing, not even metadata.
    fn is_empty(&self) -> bool;
    /// Whether a read shows the field.
    fn exists(&self) -> bool;
    /// Whether the field holds a value and no CRDT metadata.
    fn is_value_only(&self) -> bool;
    /// The field's approximate heap memory, in bytes.
    fn heap_size(&self) -> usize;
}

/// Fields sorted by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fields<F: Clone>(SortedList<(Text, F)>);

impl<F: Field> Fields<F> {
    /// `fields` must come in order of name.
    pub fn sorted(fields: impl Iterator<Item = (Text, F)>) -> Self {
        let fields: Vec<_> = fields.filter(|(_, field)| !field.is_empty()).collect();
        debug_assert!(fields.is_sorted_by(|a, b| a.0 < b.0), "names must be strictly ascending");
        Self(SortedList::from_sorted(fields))
    }

    pub fn join(&mut self, upper: Self, lower: LowerLayer) {
        if !self.is_empty() {
            return upper.0.consume(&mut |(name, upper)| {
                self.update(&name, |field| field.join(upper, lower));
            });
        }
        // Every cold read starts with this case, which needs no search and no allocation.
        *self = upper;
        self.0.retain_mut(&mut |(_, field)| {
            let upper = std::mem::take(field);
            field.join(upper, lower);
            !field.is_empty()
        });
    }

    pub fn get(&self, name: &Text) -> Option<&F> {
        self.0.first_from(name).filter(|(found, _)| found == name).map(|(_, field)| field)
    }

    /// Applies `change` to the field `name`. A missing field starts empty, and a field that ends
    /// empty is removed.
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

    pub fn drop_stable_metadata(&mut self, tidemark: TideNo, is_bottom: bool) {
        self.0.retain_mut(&mut |(_, field)| {
            field.drop_stable_metadata(tidemark, is_bottom);
            !field.is_empty()
        });
    }

    /// The fields that a read shows, as `show` renders them.
    pub fn visible<T>(&self, show: fn(&F) -> Option<T>) -> impl Iterator<Item = (Text, T)> {
        self.0.iter().filter_map(move |(name, field)| Some((name.clone(), show(field)?)))
    }

    /// The fields with their names, in order.
    pub fn iter(&self) -> impl Iterator<Item = &(Text, F)> {
        self.0.iter()
    }

    /// The fields in order of name.
    pub fn values(&self) -> impl Iterator<Item = &F> {
        self.0.iter().map(|(_, field)| field)
    }

    pub fn into_sorted(self) -> impl Iterator<Item = (Text, F)> {
        self.0.into_vec().into_iter()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn any_exists(&self) -> bool {
        self.0.iter().any(|(_, field)| field.exists())
    }

    pub fn are_value_only(&self) -> bool {
        self.0.iter().all(|(_, field)| field.is_value_only())
    }

    pub fn heap_size(&self) -> usize {
        let held = self.0.iter().map(|(name, field)| name.len() + field.heap_size());
        self.0.heap_size() + held.sum::<usize>()
    }
}
