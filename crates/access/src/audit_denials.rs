//! Rate limiting of the audit log's lines about requests whose token may not write. No I/O.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

const LINE_INTERVAL: Duration = Duration::from_secs(1);

/// For each token's id, or none: when its last line was logged, and the requests since then.
#[derive(Default)]
pub(crate) struct Denials(HashMap<Option<u64>, (Instant, u64)>);

impl Denials {
    /// If a request of `token` gets a line, the number of those before it that got none.
    pub fn admit(&mut self, token: Option<u64>, now: Instant) -> Option<u64> {
        match self.0.get_mut(&token) {
            Some((logged, omitted)) if now < *logged + LINE_INTERVAL => {
                *omitted += 1;
                None
            }
            _ => Some(self.0.insert(token, (now, 0)).map_or(0, |(_, omitted)| omitted)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_one_line_a_second_and_hides_no_token() {
        let (mut denials, now) = (Denials::default(), Instant::now());
        assert_eq!([(); 3].map(|()| denials.admit(None, now)), [Some(0), None, None]);
        assert_eq!(denials.admit(Some(7), now), Some(0));
        assert_eq!(denials.admit(None, now + LINE_INTERVAL), Some(2));
    }
}
