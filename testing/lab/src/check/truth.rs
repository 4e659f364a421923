//! Kleene's three-valued logic.

use std::ops::Not;

/// What the evidence says about a statement. In this order, "and" is the minimum and "or" is the
/// maximum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Truth {
    No,
    Maybe,
    Yes,
}

impl Truth {
    /// Logical "and". `other` is evaluated only if it can change the result.
    #[inline]
    pub fn and(self, other: impl FnOnce() -> Truth) -> Truth {
        if self == Truth::No { Truth::No } else { self.min(other()) }
    }

    /// Logical "or" of all `truths`, which stops at the first `Yes`.
    #[inline]
    pub fn any(truths: impl Iterator<Item = Truth>) -> Truth {
        let mut any = Truth::No;
        for truth in truths {
            any = any.max(truth);
            if any == Truth::Yes {
                break;
            }
        }
        any
    }
}

impl From<bool> for Truth {
    fn from(certain: bool) -> Truth {
        if certain { Truth::Yes } else { Truth::No }
    }
}

impl Not for Truth {
    type Output = Truth;

    fn not(self) -> Truth {
        match self {
            Truth::No => Truth::Yes,
            Truth::Maybe => Truth::Maybe,
            Truth::Yes => Truth::No,
        }
    }
}
